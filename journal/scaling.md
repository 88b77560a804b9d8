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

## What failed in the first attempt

- The first benchmark used `callcap cluster up`. 400 nodes saturated the machine, and removing their 1,300 tcx links
  then blocked every `ip` command for two minutes, because each removal holds the rtnl lock.
- 400 local nodes with 150 calls each did not get past their 76,000 handshakes in 90 s: on shared CPUs, they reached the
  10 s timeout and were repeated. On separate machines, each node does only its own few hundred.
- Connections still grow with the cluster. The 398 machines had two per pair instead of one, probably because both ends
  connected at once and each then used the other's connection. A tie-break would remove one.
- Fewer store nodes per sniffer would not end the all-to-all pattern, because bindings and attributions follow the media.
  It was not built.

## Second attempt: 1,000 nodes under load

### Changes

| Fault | Change | Result |
|---|---|---|
| Two connections per pair | A tie-break, and connecting from the listening address. The fleet's machines had two addresses, which may also have been the cause | 1.03 per pair at 1,000 nodes. Not repeated on separate machines |
| This machine's OpenSSL prefers P-384. I had suspected certificate parsing | X25519 first | 1.5 ms of CPU per handshake instead of 5.9, both ends together |
| Handshakes timed out and were repeated; a first fetch waited for them | A timeout of a minute, and connections opened in the background | All 500,000 pairs connect. The gain for a first fetch is not measured |
| Each sealer read all coverage from all index nodes, and repair copied coverage rows that were merely newer | Reads from the due shards only, and equal chunks on all replicas. See [index CPU](index-cpu.md) | 47 ms/s per index node with 5 calls per node, against 95 with 1 call in the earlier run |
| Every log batch visited every peer | Only peers with pending updates | Was 1.3% of a sniffer's profile at 300 nodes |
| etcd sent each registration to each node separately, and range reads timed out and were repeated | A node leaves a busy watch for a later range read, with a longer timeout | **No gain shown**: all nodes are ready after about 170 s either way |

The start is limited by etcd, which needed 83 CPU-seconds to deliver a million entries as JSON and got half a core. The problem that
hundreds of nodes report after a start is "verifying redundancy". It lasts until their next audit, which is spread over 80 s at this
size, and was left as it is.

### Results

`python3 -m bench.scale --nodes 1000 --calls-per-node 10 --packet-rate-divisor 3 --warmup-seconds 70`, and the same with 5 and 10.
Each is one run of 20 s on 20 saturated vCPUs, of which the larger load used 14. The two 20-node clusters beside each ran at the same
time, with other seeds. Data is on tmpfs, there is no hook, and no dump was checked.

| Calls per sniffer; share of RTP packets | 5; 1/10 | 5; 1/10 | 10; 1/3 | 10; 1/3 |
|---|--:|--:|--:|--:|
| Nodes | 20 | 1,000 | 20 | 1,000 |
| Observations/s per sniffer | 133, 136 | 144 | 927, 848 | 924 |
| Sniffer CPU, ms/s | 6.8, 6.8 | 9.4 | 9.3, 8.9 | 13.0 |
| Sniffer memory with the unplayed packets, MB | 13 | 22 | 22 | 30 |
| Sniffer connections | 40 | 1,037 | 39 | 1,032 |
| Sniffer requests/s | 22 | 42 | 24 | 58 |
| Sniffer control kB/s | 5.3 | 7.6 | 8.4 | 12.3 |
| Index nodes × CPU, ms/s | 3 × 4.2 | 22 × 47 | 3 × 5.7 | 22 × 69 |
| etcd CPU, ms/s | 11 | 208 | 10 | 208 |
| Nodes with a problem; late seals; calls with a gap | 0; 0; 0 | 0; 0; 0 | 0; 0; 0 | 0; 0; 0 |
| **CPU per observation, µs** | 61.4, 60.6 | **74.3 (+22%)** | 11.7, 12.4 | **16.0 (+33%)** |

The target of +20% is missed at both loads. A sniffer's additional CPU time is about 120 µs for each additional request, with its
response and the peer's work. Items that shared a request at 20 nodes travel alone at 1,000, and coverage goes to all 22 index nodes.
TCP keepalives also grow with the cluster, and are not attributed to their process.

1,000 nodes with 150 calls each and all packets are not measured. Extrapolated with 120 µs per request, the 155 requests/s of the 398
machines cost 14% more than the 56 of 20 nodes, and the target allows 195. That count is unknown at 1,000 nodes, and may well be higher.
The next steps are fewer watermarks per pair of proxy and media node, and coverage that index nodes forward in batches.

## Third attempt: bundles

`scale_simulation` with 10 calls per node named the requests that grow from 20 to 300 nodes: peer updates from 5.0 to 15.5 per node
and second, index writes from 2.1 to 4.0, and fragments from 2.4 to 5.3. A profile of 500 against 20 nodes gave 87 µs for each added
request, half of it in the kernel, and four packets. No function stood out, so only fewer messages could help.

| Option | Result |
|---|---|
| Watermarks without a response | Not built. It halves their cost, which still grows with proxies times media nodes |
| One watermark per slice for established calls | Not built. Every attribution waits for the oldest watermark |
| [Bundles through a hub](../docs/formats/rpc.md#request-bundles), for watermarks and index writes | Kept. Responses are end to end, so a hub holds no state that matters, and the sender falls back to a direct request |

Each row is one run with 10 calls per node and a third of the packets, beside its own 20-node cluster.

| 500 nodes against 20 | Sniffer requests/s | Packets/s per sniffer | Sniffer CPU, ms/s | CPU per observation, µs |
|---|--:|--:|--:|--:|
| Release 0.2.0 | 46.9; 25.0 | 187; 92 | 13.2; 11.4 | 15.99; 13.99 (+14%) |
| Bundles, and a hash table of node names | 24.9; 24.8 | 110; 91 | 10.5; 9.6 | 12.88; 11.86 (+9%) |
| With the changes below, and unrelated ones | 25.0; 25.0 | 118; 92 | 9.6; 9.0 | 11.76; 11.25 (+5%) |

A bundle adds about 0.2 s to a watermark or an index write, and a paused hub up to 1.4 s until it is suspected. Bindings and
attributions are never bundled.

### The first 1,000-node run failed

It gave 22.6 µs against 12.0 and 12.5, on 20 vCPUs without idle time. Bundles then missed their deadline and were repeated
directly, which restored the earlier 53 requests/s. It showed three further faults:

| Fault | Change |
|---|---|
| Nodes rebuilt and saved their view again and again, for at least 0.7 ms/s. They share one tmpfs, so all had probably reported less free space at once | Changes of disk space wait 30 ms per node for a common rebuild. Not measured alone |
| The direct repetition of a watermark had less time left than its receiver waits for a commit, so a slow receiver was suspected | The receiver waits half as long for a repeated request |
| The benchmark started its traffic with a quarter of the handshakes outstanding, and 0.44 per node and second were still running when it measured | It waits for all connections |

### The start

etcd's JSON gateway had needed 83 CPU-seconds for a start of 1,000 nodes. With its gRPC API, etcd used 24, and all nodes were ready
after 65 s instead of about 170. Those runs are from different times. At 500 nodes, etcd's time fell from 20 s to 10 s. A silent watch is
now probed instead of reopened, which cut a node's etcd thread from 0.13 to 0.01 ms/s, and etcd from 0.18 to 0.03 ms/s per node.

The client uses nghttp2, which replaced 200 lines of hand-written HTTP/2. The gRPC library and libcurl were not
tried, because they would add threads to every node or shared libraries to the start of every command. The hand-written client
decoded no headers, so it ignored `grpc-status` and had to repeat a refused request on the JSON gateway for its reason.

### Results

One run of 20 s per load, by a script that starts the clusters of `bench.scale` and plays their traffic at the same time. The 20 vCPUs
were 85 to 100% busy. Data is on tmpfs, there is no hook, and no dump was checked. The smaller load was one commit of the bundler earlier.

| Calls per sniffer; share of RTP packets | 5; 1/10 | 5; 1/10 | 10; 1/3 | 10; 1/3 |
|---|--:|--:|--:|--:|
| Nodes | 20 | 1,000 | 20 | 1,000 |
| Observations/s per sniffer | 133, 142 | 141 | 940, 837 | 920 |
| Sniffer CPU, ms/s | 7.2, 7.2 | 8.6 | 10.7, 10.1 | 11.7 |
| Sniffer requests/s | 21, 22 | 21 | 25, 24 | 26 |
| Index nodes × CPU, ms/s | 3 × 5.0, 4.0 | 22 × 59 | 3 × 6.3, 5.7 | 22 × 69 |
| Nodes with a problem | 0 | 0 | 0 | 0 |
| Mean seal delay, s; late seals; calls with a gap | | | 44.5; 0; 0 | 45.7; 0; 0 |
| Seconds until all nodes are ready; until all pairs are connected | | 33; 156 | | 48; 140 |
| **CPU per observation, µs** | 63.4, 59.1 | **70.6 (+15%)** | 13.1, 13.9 | **14.4 (+7%)** |

The percentages compare with the mean of the two small clusters. Against the cheaper one they are +19% and +10%, so the target is met,
with little margin at the smaller load. Sizes that run one after the other do not share their caches and load, and are not comparable.

Bundles were also checked on 66 local nodes with real hooks: 538 of 538 calls were exact, and the longest seal delay was 45.6 s. In a first
run the generator was 38 s late. Its 544 calls were exact, but seal delays, which count from the planned end, reached 82 s. The second run gave
the generator 55 s to start. Even seeds of the simulation use bundles too.
