# The backup of a replica that was catching up lacked most shards

Found by a tester, a model.

**Symptom.** `backup-index` on a replaced index node exited with 0 during its copy. A restore from that file lacked 60 of 60 calls.

**Cause.** The backup has the shards that have been current on the disk, and was refused only if there was none.

**Fix.** A replica saves which shards are assigned to it, and the backup is refused unless it has them all.

**Test.** `ReplicaThatLacksOneOfItsShardsGivesNoBackup`.

**Cost.** Such a node has no backup until its copy ends.
