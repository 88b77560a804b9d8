# A standalone node that joined a cluster deleted its index

**Found by** the operator tester, a model. 11 of 43 sealed calls were lost.

**Cause.** The cluster assigned it no shard, so it removed rows that no other replica had.

**Fix.** A node refuses a standalone index in a cluster, and the reverse. Only the progress of a cluster replica has repair
cursors, so this also recognizes the data of release 0.3.0.

**Test.** `RecoveryTest.IndexOfAStandaloneNodeIsRefusedInACluster` and `IndexOfAClusterIsRefusedOnAStandaloneNode`.

**Cost.** Joining now takes a backup and a restore.
