# A shard stayed blocked after its three dead replicas were decommissioned

**Found by** the operator tester, a model. With 3 of 6 index nodes destroyed and decommissioned, four shards did not move, the sniffer
reported `publish_lag`, and a restore did not finish. The same happened with two such nodes and an empty third.

**Cause.** A move needed a replica that had caught up, an empty replica needed a peer, and a decommissioned name cannot be used again.

**Fix.** `decommission --disk-lost` marks a node as destroyed. If all three replicas are, and stay down for 30 s, one moves to a running node.
A replica whose two peers are such nodes records the loss of the rows and counts. The other two then move as usual.

A timeout alone was rejected. An operator who replaces all index nodes decommissions three running ones. An outage of 30 s would
then have recreated every shard, and the old nodes would have deleted their rows on their return.

**Tests.** `LostShardTest.ShardIsRecreatedAfterItsThreeDeadReplicasAreDecommissioned`, `EmptyReplicaCountsAfterBothDeadPeersAreDecommissioned`
and `ShardWaitsForReplicasThatStopAfterTheyAreDecommissioned`, and `ApiTest.DecommissionCountsADiskAsLostOnlyWithDiskLost`.

**Cost.** A field in `NodeInfo`, and up to 5 s to decommission a node that does not answer. Three replicas that are only stopped when they
are decommissioned with that option lose their common shards [until they return](decommission-erases-intact-replicas.md).
