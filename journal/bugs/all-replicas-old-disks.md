# Replicas on earlier disks lost rows silently

**Found by** the operator tester, a model. With three index nodes on snapshots, 20 of 20 later calls were `not_found` and 8 of 145 dumps were partial with no gap.
One earlier disk did the same once a second replica was replaced by an empty one.

**Cause.** A replica that had compared its rows with both peers counted, and only an empty or salvaged disk was taken for damaged. The witnesses were asked only beside a dead peer.

**Fix.** If two replicas of a shard have not caught up, each asks all nodes for their write marks before it counts. A mark between a replica's own and the time at which
that was read proves an earlier disk, which then counts as damaged. A node that does not answer is asked until it does. It keeps the last mark from before its absence,
because the replica's new marks would hide that.

**Test.** `ReplacedDiskTest`, with the witnesses up and down.

**Cost.** When two index nodes restart together, one request to each node, and 1 s if one is down.

**Open.** Deletions and revocations since the copies are undone, with the warning. No remaining disk says which they were: two executions that delete different calls
leave the same disks and marks. Copies on the store nodes were rejected, because a store node could then delete any call.

While all witnesses are down, earlier disks look like a power failure at the time of the copies, after which the index must answer. The pending question is only in memory,
so a further restart of the index nodes in that time drops it. The two `KnownIssue` tests of `LostShardTest` expect these failures.
