# The index had no backup, and a standalone node could not recover

**Found by** a model that reviewed the manual. Corrupt tables stopped a standalone node for good.

**Cause.** Recovery existed only as a copy from peers.

**Fix.** A standalone node salvages its tables. `callcap backup-index` writes the rows to a file, which a node merges through
quorum writes, so tombstones keep their effect.

**Test.** `RecoveryTest.StandaloneNodeSalvagesItsRowsAndRestoresTheOthers`, `BackupRestoresAClusterThatLostAllIndexDisks` and
`RestoreBringsBackNoDeletedCall`. `test_backup.py` runs the commands of the manual on a cluster.

**Cost.** A new file format. A deletion does not reach backups.
