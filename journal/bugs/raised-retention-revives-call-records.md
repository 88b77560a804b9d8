# A raised retention brought expired calls back into the export and the statistics

**Found by** a tester (a model). 30 of 30 expired calls returned, and no erasure could find them.

**Cause.** Both used the API node's retention horizon, which moves back, and not the one that the index has saved. Call records are removed by the hour. The same reading showed that a restore also returned the records of
calls that had expired before the backup, and that a cursor from before the saved horizon was accepted.

**Fix.** Both use the later horizon. A seal that a restore marks as expired gives no call record.

**Test.** `RaisedRetentionRevivesNoRecordAndNoCursor`, `RestoreBringsBackNoExpiredCallRecord` and `StatisticsStartAtTheRetentionHorizonOfTheIndex`.

**Cost.** One more quorum read of one row for each export page and statistics request.
