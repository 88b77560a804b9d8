# Decommissioned replicas deleted the only copies of a shard on their return

**Found by** the second store tester, a model. Three index nodes were stopped, decommissioned and started again. The fix of
[decommissioned-shard-stays-blocked](decommissioned-shard-stays-blocked.md) caused it.

**Cause.** Their common shards had been recreated empty. A former replica deleted a shard once its three replicas counted, even if they
had recorded the loss of its rows.

**Fix.** A former replica keeps a shard until its replicas confirm that it has no loss within the retention. Replicas with a loss repair
from every former replica that still has the shard. A disk counts as lost only with `decommission --disk-lost`, not after a failed RPC.

**Test.** `LostShardTest.RecreatedShardGetsTheRowsOfAFormerReplicaThatReturns` and `ApiTest.DecommissionCountsADiskAsLostOnlyWithDiskLost`.

**Cost.** Two fields in `ReplicaState`. A former replica deletes a shard up to 5 s later. It keeps one with a loss for up to a retention
period, and `delete` does not reach that copy. The recovered calls keep the gap `index_rows_lost`, because nothing proves that the
returned disks are the latest.

[A later fix](deleted-numbers-return-to-former-replica.md) replaced the retention period with a confirmed copy.
