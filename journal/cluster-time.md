# One timeline, applied at capture

## Problem

Wall clocks are tens of milliseconds apart and may step. The first idea kept each node's own time in its data and
corrected it at every comparison: bindings against streams, coverage against call windows, and packets at merge.

## Options

Only the last was built; the others were rejected on paper.

- **Pairwise offsets, corrected at use.** Every module needs the offset history of every node. Slices would be cut at
  different instants, so with clocks 80 ms apart 1.6% of payloads would miss their copy from the other node.
- **Each node takes the median of the index nodes' wall clocks.** When one index node is down, a node that starts then
  computes another median than the running nodes, by up to the whole skew.
- **Follow the first index node that answers, which follows the median.** A restarting reference first copies the running
  cluster time, so the timeline is continuous through any single failure.

## Result

In the simulation (`cluster_test`, 10 seeds; wall clocks 80 ms apart, drift of -20 to 30 ppm, one-way latency 0.1 to
0.6 ms), all nodes stay within 2 ms of each other through the loss of the leader, its return with an empty disk, and a
one-day step of its wall clock. A node sends one probe every 2 s whatever the cluster size.

The cost is that cluster time cannot step back. If most index nodes start with wall clocks far in the future, only a
restart of the whole cluster corrects it.
