# Each replica chooses its own witnesses

**Problem.** Any node could be the witness of a write, so a replica that rebooted beside a dead peer needed an answer from every node. With six index nodes and one idle
gateway down, search and 68% of fetches still failed after 11 minutes, and the dead peer was never replaced.

| Where the set is recorded | Result |
|---|---|
| Per shard, in the shard map | Rejected. A change needs etcd, and a writer with an old map uses an old set. A sealer's batch spans all shards, so it would reach up to 320 nodes |
| Computed from the view by hash | Rejected. Nodes with different views disagree, and a dead witness is never replaced |
| Per replica, on its own disk | Chosen. Marks are per replica anyway. The replica sends them itself, so concurrent writes share a request, and it replaces a dead witness after 10 s |

An earlier disk names an earlier set. So the replica saves both sets, raises its mark and stores that on a write quorum of the old set before it gives it up. Every
disk that lacks the new set is then refuted by the set that it names. All peers together can stand in for an old set that has lost its quorum, because a verification needs a peer.

**Size.** A majority of five was the first plan. Spread over three sites, it leaves exactly three after a site failure, and with 2% of the nodes down 6% of such sets
(calculated) could then confirm no seal. Witnesses in the replica's own site fail with it, when they are not needed. With six, writes need three and survive three failures,
and the proof needs four and survives two. Small or lopsided clusters write to two.

**Publishers** wait for no witness. Their marks were covered because every node was asked. Now each publication carries the last mark that the sniffer saw, and a
rebooted replica waits 6 s for these. I first planned a lease instead, which would have left several seconds unprotected and stopped publishing with the witnesses.

**Rollbacks and deletions** were asked of every node too. They now use 16 observers, chosen by hash, and the index nodes. These need no exact quorum, so a set computed from the view suffices.

**Two findings.** The old rule that one node must have seen a recent mark proved nothing, because the peer records the restarted replica's mark before it is asked. A witness
now has a separate entry that only a verified disk writes, so one with an empty disk does not count. And retrying a failed node at the sealer's tick kept it suspected at exactly the
moments at which `CallKeeper` chose a store node.

**Not covered.** A replica that starts empty or on an old disk cannot supersede the sets of its lost disks. If such a disk is put back later, it is refuted only because the ranking
chooses mostly the same nodes again, or by a peer, an observer or a sniffer.

**Tests.** `FixedWitnessTest` and `WitnessFaultTest`.
