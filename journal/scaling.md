# Cost per node from 20 to 1,000 nodes

## Problem

Calls join proxies, relays and gateways at random, and a call's fragments meet on a store node chosen by hash, so
almost every pair of nodes communicates. In a small cluster, one request carries the items of many calls. In a large
one, it carries those of one. With a connection per direction and service, a node of 20 had 72 connections, and every
request and response woke a thread. The target is a CPU cost per observation at 1,000 nodes within 20% of that at 20.

## Method

`bench.scale` ran on 16 vCPUs of a saturated AMD EPYC virtual machine, with data on tmpfs, no kernel hook and 1/50 of
the RTP packets. So it shows per-call and fixed costs, without `fsync` and with little per-packet work. Equal runs
differed by 40% between times (16.9 and 23.6 ms/s at 20 nodes) and by about 3% when concurrent.

## Gain of each change

Each row turns one change off, in a run concurrent with the unchanged build.

| Change | Nodes; calls per node | Figure | Without | With |
|---|---|---|---|---|
| Background frames wait for the loop's next wakeup | 60; 150 | Sniffer CPU, ms/s | 32.3 | 23.9 |
| Both ends send requests on a connection | 60; 150 | Connections; CPU is equal | 150 | 91 |
| Replicas cache merged coverage rows | 150; 2 | Index node CPU, ms/s | 35.0 | 25.2 |
| Small fragment batches share a timer | 60; 150 | Sniffer CPU, ms/s | 24.6 | 23.9 |
| Media records wait for the next coverage | 150; 2 | Sniffer CPU, ms/s | 7.5 | 7.2 |
| Timers of a second or more have 0.1 s of slack | 150; 2 | Sniffer CPU, ms/s | 7.4 | 7.2 |

The last three are at the noise level, and the last two showed nothing at 150 calls per node. These changes came from
reading the code or a failed run, and were not measured alone:

- Each sealer read every sniffer's coverage from every index node twice a second, which is 44,000 rows/s per index node
  at 1,000 nodes. The interval now grows to 1.5 s. The cost per index node is still quadratic in the cluster size.
- A starting store node asked all others for an audit, and each audit asked every node. 400 local nodes did not become
  ready within 150 s. A new node now asks nobody, and an audit asks the holders and 24 successors.
- All etcd watches timed out 30 s after the last change, and each failed reconnection read all entries again 0.5 s
  later. With 1,000 nodes, etcd still used 1.3 cores 45 s after the start. Both times are now random.
- A first clock sample taken during a handshake storm can be wrong by half its round trip, and slewing removes only
  1 ms per second. A first start now probes until the bound is 5 ms, at most 16 times.
- The first `callcap status` needs a handshake with every node, so it waits while answers keep arriving.

## Results

With 150 calls per node, the fleet's mean. The first two columns are concurrent runs. The last is from 398 separate
machines with all packets and real disks.

| Nodes | 20 | 200 | 398 machines |
|---|---|---|---|
| Sniffer CPU, ms/s | 23.6 | 29.4 | 95 |
| Sniffer memory without rings, MB | 53 | 52 | 189 |
| Sniffer connections | 47 | 238 | 818 |
| Sniffer requests/s | 56 | 110 | 155 |
| Sniffer control kB/s | 93 | 99 | 115 |
| Index nodes × CPU, ms/s | 3 × 37 | 4 × 297 | 11 × 574 |
| Process CPU per observation, µs | 27.7 | 31.9 | 2.3 |

The 15% from 20 to 200 nodes is 4 µs on each of 1,100 observations/s, or 5 ms/s per node. That is about 5% of a node that
handles all its packets. Requests per node cannot grow beyond one per item, so the curve flattens, but 1,000 nodes at
this load were not measured.

With one call per node, which leaves almost only the fixed cost, the target is missed:

| Nodes | 20 | 100 | 400 | 1,000 |
|---|---|---|---|---|
| Sniffer CPU, ms/s | 3.8 | 3.7 | 5.3 | 10.6 |
| Sniffer memory, MB | 8.8 | 9.6 | 11.6 | 13.2 |
| Sniffer connections | 30 | 95 | 132 | 160 |
| Sniffer handshakes/s | 0.0 | 0.1 | 0.4 | 1.4 |
| Sniffer requests/s | 12.2 | 10.4 | 13.8 | 15.9 |
| Sniffer control kB/s | 2.1 | 1.7 | 2.1 | 2.7 |
| Index nodes × CPU, ms/s | 3 × 5.7 | 3 × 17 | 9 × 51 | 22 × 95 |

The 1,000 nodes were measured 45 s after their start, before the etcd change and while 661 of them reported a problem.
Two later runs became ready but reached their time limits, so the gain of that change is unknown. `scale_simulation` at
1,000 nodes did not finish in 320 CPU-seconds. At 150 calls per node, it counts 53 requests/s per node for 20 nodes and
90 for 100: peer updates grow from 33 to 54, and fragment requests from 3 to 18.

## What failed, and what is left

- The first benchmark used `callcap cluster up`. 400 nodes saturated the machine, and removing their 1,300 tcx links
  then blocked every `ip` command for two minutes, because each removal holds the rtnl lock.
- 400 local nodes with 150 calls each did not get past their 76,000 handshakes in 90 s: on shared CPUs, they reached the
  10 s timeout and were repeated. On separate machines, each node does only its own few hundred.
- Connections still grow with the cluster. The 398 machines had two per pair instead of one, probably because both ends
  connected at once and each then used the other's connection. A tie-break would remove one.
- Fewer store nodes per sniffer would not end the all-to-all pattern, because bindings and attributions follow the media.
  It was not built.
