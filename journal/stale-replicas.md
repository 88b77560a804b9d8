# When a restarted replica may count

## Problem

With one peer down, a replica of 0.3.0 counted after it had copied from the other. If its own disk was old and that peer had
missed writes, the two formed a quorum: 80 deleted calls were downloadable and 107 calls were `not_found` for 45 s. From inside
those two nodes, this equals a power failure after which one machine does not return.

## Options

Only the last was built.

- **Always wait for both peers.** Safe, but with one machine dead, every restart of a second one stops lookups and sealing.
- **Trust a peer that has been running.** A peer that was partitioned has been running and is stale.
- **Keep a counter in etcd.** Restarts must work without etcd, and a counter per start misses a snapshot of a running node.
- **Let the other nodes remember the replica's latest write.** Every sniffer already gets a response from every replica each
  5 s, so this costs 8 bytes per response and one small file per node.

## Result

Eight combinations of a killed or partitioned peer with an old or empty disk answer `unavailable`, and all eight fail on 0.3.0.
Two intact replicas still answer after all machines have lost power.

## Closing the proof

The first version asked a sample of nodes and accepted a majority of answers. It accepted an old disk if every node that saw a
later write was unreachable, and a reachable one had stopped observing within 12 s before the snapshot. A review found two more
cases: marks stood still while a replica served some shards and waited for others, and a disk of 0.3.0 was accepted although
nodes had seen later marks.

To the others, two replicas that were cut off together look like two that lost power together. So either such a pair confirms
no write, or a replica never counts without its peer.

- **A lease from a majority of nodes.** The index would stop when the largest site fails.
- **One witness for each write, and all nodes for the proof.** Chosen. A write that lacks its third replica after 10 ms costs one
  file replacement, and the rare restart beside a dead peer bears the rest. With a further node down, it is `unavailable`.

A cluster of three machines has no third node while one is down. It keeps writing, and gives up the proof, also for the restarts within
15 s that the first version accepted. Publishers use no witness, and save their marks every 5 s, so a call in progress can lose
records if its sniffer also loses power in the 5 s after the snapshot, and no other node saw a later write.

A replica that takes over a shard now also follows the node that it replaces, because that node and either other one have every
earlier write. Waiting for both peers instead would make one failure during a move an outage.

## A restart without a reboot

The proof fails if the dead peer's failure domain has a second node, and in a cluster of three. An ordinary restart of another
index process then stopped lookups until the dead machines returned.

- **A record of a clean shutdown.** A snapshot of a stopped node has that record too.
- **Trust a disk whose mark is only seconds old.** That reopens the window that the witnesses closed.
- **Inode numbers and change times.** A rollback of a volume preserves them.
- **A copy of the mark in shared memory.** Chosen. It costs one store instruction per write, no disk snapshot contains it, and a reboot
  removes it. All eight cases of an old or empty disk still answer `unavailable` with it.

It misses only a node that ran on another machine meanwhile and returned to the first one with the old disk, unless a witness answers that saw
the later marks. A reboot beside a dead failure domain still waits.
