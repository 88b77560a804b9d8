# Time by majority, and retention by elapsed time

## Problem

In 0.3.0, a node that restarted without reaching anyone took its wall clock for cluster time and served it. An index node
that booted 32 days ahead, 3 s before its link was up, moved the whole cluster, and every chunk was deleted within 170 s.
A sniffer that booted 20 s ahead slewed back at 1 ms per second: 6 of 119 calls were exact, with 2,336 foreign packets.

## Capture on an unknown time

Only the last option of each list was built.

- **Wait for a reference.** The rings fill in seconds, so a reboot during a partition would lose packets that 0.3.0 kept.
- **Report the time as a loss.** It has the same cost, although nearly every boot has a correct clock.
- **Pass the error bound to attribution.** Peer updates, records, coverage and slice numbers would each need it.
- **Treat the node as partitioned until its time is confirmed.** One filter on RPC does it, and partitions already lose
  nothing. A refuted time truncates the local log to recorded sizes and restarts the roles, so no module handles a step.

A restart without a reboot needs none of this, because the saved offset of the monotonic clock is still valid.

## Expiry

- **Limit how fast the horizon moves.** That only delays the deletion.
- **Refuse large steps.** A standalone node cannot tell a wrong clock from a month without power.
- **Subtract the ranges that no node measured.** A step leaves the retention window after one retention period, and the disks
  hold one period of running time in any case. Nodes intersect their ranges, so the downtime of one node counts.

## What failed

- With only the references as sources, the confirmation would have expired in a working cluster whose first index nodes were
  dead. Six witnesses can now lead too.
- A leader that had stepped back restarted, saw a majority that was still in the future, and stepped forward again. A time near
  the wall clocks now overrules the others, also if it is the node's own.
- A rebooted leader with an error of 90 ms was within the tolerance, led at once, and moved every node by 90 ms. A node now
  withholds its time until it is within 10 ms.
- After a power failure, two references 24 s apart counted as a majority, and so did one failure domain with two references
  and four witnesses. Wall clocks now vote by domain, and a pair must agree within 1 s.

## Result

In the simulation (10 seeds; errors of -32 days to 32 days on the leader, another reference and a sniffer), every node is
within 2 ms of the others 4 s after the link is up. An error under 100 ms is accepted, and stays in the timestamps of the
packets that were captured before it was corrected.

## Times that are used twice

After a step back, coverage from the abandoned future hid a later outage of the same node, and ignoring it gave the calls of that
future false gaps.

- **Skip the used range when it comes.** Cluster time would leave the wall clocks by the range's length.
- **Let replicas mark coverage that lies in the future.** It misses a log that is published after its time has come.
- **Count the steps back, and log the count with each batch.** Chosen. Records and coverage carry it, and it takes no byte while it is 0.

## Wrong timestamps in sweeps

| Error | Cause | Fix |
|---|---|---|
| 196 ms on all nodes | Two references answered the defining poll late, which shifts a reading by half the delay | Two consecutive polls must agree within 10 ms |
| 583 ms on all nodes | Of two references under a second apart, the lower one won | Witnesses decide above 100 ms |
| 70 to 197 ms after restarts of all nodes | A node had saved its time before a boot error converged, and then led | It saves the offset that it converges to |
| 3 hours on one node | A corrupt restore point counted as none | It discards the local log |
| Packets out of causal order | A decrease of the offset stopped packet time for 10 ms, and equal times do not order unlinked legs | Packet time advances at half the rate |
