# Replicas on earlier disks lost rows silently

**Found by** the operator tester, a model. With three index nodes on snapshots, 20 of 20 later calls were `not_found` and 8 of 145 dumps were partial with no gap.
One earlier disk did the same once a second replica was replaced by an empty one.

**Cause.** A replica that had compared its rows with both peers counted, and only an empty or salvaged disk was taken for damaged. The witnesses were asked only beside a dead peer.

**Fix.** If two replicas of a shard have not caught up, each asks the observers and index nodes for their write marks before it counts. A mark between a replica's own and the time at which
that was read proves an earlier disk, which then counts as damaged. A node that does not answer is asked until it does. It keeps the last mark from before its absence,
because the replica's new marks would hide that.

**Test.** `ReplacedDiskTest`, with the witnesses up and down.

**Cost.** When two index nodes restart together, one request to each of those nodes, and 1 s if one is down.

**Deletions** and revocations since the copies come back from the [deletion log](../deletion-log.md).

**A second restart.** While all witnesses are down, earlier disks look like a power failure at the time of the copies, after which the index must answer. Its new marks then hide
the rollback, so a replica saves each unanswered check, and a witness saves its last mark from before an absence. `LostShardTest.OldDisksAreReportedAfterASecondRestartWithoutWitnesses` tests the former.
