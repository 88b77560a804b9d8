# Deleted calls' numbers stayed on a former replica after a restart or a loss

**Found by** the third operator tester, a model. After a shard move and a rolling restart, the numbers of 23 of 40 deleted calls were in
a former replica's tables. After a recorded loss and a move, 27 were.

**Cause.** The journal replay stored rows of removed shards, which `stored_shards` no longer had, so nothing removed them. And a former
replica kept a shard with a loss for a retention period, without receiving its deletions.

**Fix.** Every written or replayed row adds its shard to `stored_shards`, which also covers a client with an old shard map. The present
replicas report the shards that they have copied from each former one, which then deletes them.

**Tests.** `CallIdentityTest.FormerReplicaRemovesTheRowsThatItsJournalRestores` and
`LostShardTest.FormerReplicaRemovesItsRowsOnceAllReplicasHaveCopiedThem`.

**Cost.** One field in `ReplicaState`. A restart within minutes of a move repeats the sweep of the search table.
