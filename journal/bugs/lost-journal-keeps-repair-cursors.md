# A replica never copied the rows of a lost journal file again

**Found by** the contracts tester, a model, by reading. The rows stayed on two replicas.

**Cause.** Repair writes rows to the journal and its cursors to the tables. Nothing revealed the loss of a cluster replica's
newest journal files. After other damage the cursors moved back by a minute, although a catch-up writes rows of any age.

**Fix.** The saved progress has the journal's end. If replay does not reach it, or finds corruption, the replica compares all its
rows with its peers.

**Test.** `RecoveryTest.ReplicaCopiesRepairedRowsAgainAfterTheLossOfItsNewestJournalFiles`.

**Cost.** A replica with a corrupt journal counts only after that comparison. A torn append does not cause one.
