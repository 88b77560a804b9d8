# A full disk and a later restart recorded a row loss that had not happened

**Found by** the storage tester, a model. No release had this bug; it came with the [check for earlier disks](all-replicas-old-disks.md). 132 of 177 complete calls got `index_rows_lost`.

**Cause.** A torn append invalidates the marks that follow it in the journal. The check took the invalid mark for one that precedes the witnesses' marks.

**Fix.** The check uses the greatest mark that the journal has, and ignores a journal without any.

**Test.** `LostShardTest.TornJournalFilesOfAllReplicasAreNoLoss`.

**Cost.** A copy of a disk from before the upgrade from 0.3.0 has no mark, and is not recognized as an earlier one.
