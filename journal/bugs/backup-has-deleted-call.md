# A backup just after a deletion had the call's keys and numbers

**Found by** the operator tester, a model, by reading.

**Cause.** A backup copied the journal's batches and the tables' chunks separately. For up to 3 minutes they have both a tombstone
and the records that it erases.

**Fix.** The backup merges the values of each row, which applies its tombstones.

**Test.** `RecoveryTest.BackupDirectlyAfterADeletionHasNoRecordOfTheCall`.

**Cost.** A backup holds a second copy of the journal in memory.
