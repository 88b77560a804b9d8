# A second salvage recorded the damage of the first as a new loss

**Found by** the operator tester, a model, by reading. Complete calls from between the two salvages got the gap `index_rows_lost`.

**Cause.** A salvage reads all quarantined tables, and those of an earlier loss stay for a retention period.

**Fix.** A replica that has caught up marks its quarantined tables. A later salvage still copies their rows, but counts their
damage only in a shard whose loss row may be damaged.

**Test.** `RecoveryTest.SecondSalvageDoesNotRecordTheDamageOfTheFirstAgain`.

**Cost.** One empty file per salvage.
