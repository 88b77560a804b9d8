# Where the time goes on 400 machines

**Questions that one machine cannot answer.** Does the main job still hold at Rovena's size, with 111+9 stripes, the directory and the witnesses, none of which has run on separate machines?
How long does each phase take on the median, the 90th and the last machine, what do the machines wait for, and which limit comes first when the load rises?
A rehearsal on 20 machines checks the scripts.

## Method

`bench/fleet/400_machines.json` for 300 s: 67,000 concurrent calls, 1,830 new calls/s, Zipf load, clocks 80 ms apart. 12 index nodes, and 24 proxies, 247 relays and 117 gateways that also store, on 400 virtual machines
of 2 to 8 cores. They were joined by user-space tunnels with a round trip of at least 2 ms, their cores differed in speed by a factor of 2, and the host took up to a whole core from some. Generator and tunnel used five times
callcap's CPU on the same machines. `bench.fleet profile` read each node's scheduler statistics, disk and counters from 100 to 130 s, and sampled its phases every 100 ms for four whole slices. Five clients fetched random calls.
From 215 to 252 s, eight machines (2%) were destroyed: the busiest relay, three more relays, an index node, a proxy and two gateways.

## First table: 25167d79, seed 51001, before any speed work

| Job | Took | Limit | How the limit is counted |
|---|---|---|---|
| Capture and store 18.9 M observations/s, without the hook | 43.2 cores | 7.7 cores | 405 ns per observation: the stages' roofline, with 0.1 ns per byte copied or encrypted and 100 µs per sync. These cores are slower than the one it was counted for |
| End of a slice to its publication | 6.2 s | About 0.2 s; 2.2 s with the wait for late bindings | The busiest relay's slice at 405 ns on its 8 cores is 0.1 s; three round trips and two syncs; 80 ms of clock spread |
| Hang-up to seal | 47.2 s; p99 52.7 s | About 2.2 s | 2 s without a packet, and the row above |
| Fetch of the typical call (24 s, 339 kB) | 50 ms | About 11 ms | Four round trips (client, index quorum, linked legs, blocks), and 3 ms for 339 kB at 1 Gbit/s |

| Phase, in seconds after the slice's end | Half of the machines | 90% | Last | Long tail |
|---|--:|--:|--:|--:|
| The encoder has all fragments | 4.2 | 4.3 | 4.4 to 6.4 | 0.1 to 2.1 |
| It has built all blocks | 4.4 | 4.8 to 5.0 | 5.3 to 5.7 | 0.4 to 0.9 |
| The sniffer's coverage is on the index | 6.0 to 6.4 | 6.5 to 6.9 | 7.0 to 7.2 | 0.2 to 0.5 |
| The same with 2% of the machines destroyed | 6.4 to 6.6 | 6.8 to 6.9 | 7.3 to 8.3 | 0.5 to 1.4 |

| Fetch, in ms | Total | Lookup | Then the audit entry | Then the first blocks | Rest: merge, send, decompress |
|---|--:|--:|--:|--:|--:|
| Typical | 50 | 21 | 12 | 7 | 10 |
| Slowest 1% (p99 149) | 186 | 67 | 53 | 27 | 39 |
| Slowest 1% across the destructions (p99 335, none failed) | 560 | 294 | 251 | 3 | 12 |
| Slowest 1% with 216 clients at 700 fetches/s (p99 630 to 1,070, none failed) | 960 to 1,440 | 440 to 640 | 160 to 300 | 70 to 250 | |

| Share of each second, median machine (90th percentile) | Relay | Gateway | Proxy | Index |
|---|--:|--:|--:|--:|
| Computing, outside the kernel | 6.0% | 5.4% | 8.8% | 37% |
| In the kernel: sending, writing, waking up | 2.2% (3.5%) | 2.3% (3.5%) | 3.1% (4.0%) | 8.1% (10%) |
| Runnable, waiting for a core | 7.1% (15%) | 6.7% (12%) | 8.8% (12%) | 13% (22%) |
| Disk busy, beside the above | 6.3% (12%) | 7.0% (12%) | 6.8% (9.1%) | 9.0% (12%) |
| Idle, waiting for a timer or a peer | 85% | 86% | 79% | 42% |
| Sent, MB/s | 4.4 (9.7) | 6.0 (13) | 2.7 (4.1) | 5.5 (5.7) |
| Cores of all such machines | 23.2 | 10.9 | 3.1 | 6.0 |

**Why the last were last.** They waited for others. A machine's publication time has no correlation with its load (0.05), its stolen time (0.04), its disk (0.05) or its core's speed (0.13), but follows its role: the median is 6.0 s for relays,
6.6 s for proxies and 6.7 s for gateways. A relay encodes its own calls. A gateway or proxy sends fragments to a hundred encoders or more, and publishes when the slowest has synced its stripe.
The last to build blocks were busy relays, and one whose host took a core. The slowest fetches were of ordinary calls (28 s): they waited at the index, probably behind its sealer.

**What it says.** Time to the dump is coordination: of the 47 s, under 1 s is work, and the rest is the 37 s tail, the slice and fixed waits. CPU follows requests: the fleet made 66,700 per second, about 40 per call.
A line through the relays' CPU and load gives 49 ms/s per machine, which I first took for a fixed cost. With requests, mirrored bytes and chunks as further terms, 8 ms/s remain: a busy relay only looks cheap because it leaves the encoding to others.
At 437,000 observations per CPU-second, this code is slower than that of [the earlier run](fleet-test.md#the-second-run), 591,000, although on other hosts.

**Checks.** No call was shed and no packet dropped. Of 4,000 sampled calls that ended before 200 s, 3,999 were exact. One had six timestamps 97 ms early on one gateway, against a tolerance of 90 ms.
200 calls of the destroyed relay passed, with their gaps. The generator was late by 34 ms on the median machine and 1.2 s on the worst, and the checker allowed 2 s. Nine seals took over 60 s after the destructions.

**What failed.** The check of the other calls during the faults timed out, because planning 550,000 calls takes a checker 40 s and each sampled call more. I then lost the sampled manifests, by releasing the machines before I saw that
their copy had been refused for its size. So this run does not show the share of unaffected calls. The sealers counted 77,000 seals with gaps, where 28,000 calls passed a destroyed machine; they also counted 620,000 seals of 548,000 calls,
because several sealers can seal one call at once. In the rehearsal, two generators with one thread each ran 1.2 and 1.6 s late, which failed its check; they got more cores.

## Second table

**Questions.** What did the speed work change at this size? Does an early seal arrive within 5 s when a call's nodes are separate machines? Which share of the calls that pass no destroyed machine is affected?

9d536967, seed 51002, by the same method. The hosts took 135 cores from these machines, against 62 in the first run, so differences in waiting are not the code's alone. Each table is one run.

| Job | First run | This run | Limit |
|---|---|---|---|
| Capture and store 18.9 M observations/s, without the hook | 43.2 cores | 42.4 cores: relays 22.0, gateways 10.2, proxies 3.0, index 7.2 | 7.7 cores |
| End of a slice to its publication | 6.2 s | 6.3 s | 2.2 s |
| Hang-up to the file, with `fetch --wait` | 47.2 s; p99 52.7 s, by the seals | 6.2 s; p90 8.0 s; p99 18 s, for the 299 of 383 calls that ended with a BYE. 48 s for rejected and cancelled calls | 2.2 s |
| Typical fetch; p99 | 50 ms; 149 ms | 76 ms; 237 ms, beside the waiting clients | 11 ms |
| Bytes sent; written, per wire byte | 0.67; 1.03 | 0.63; 0.93 | |
| Disk bytes per wire byte: chunks with real 111+9 stripes; index | 0.1526; 0.0059 | 0.1523; 0.0028 | 0.140 in all |

| Phase, in seconds after the slice's end | Half of the machines | 90% | Last | Long tail |
|---|--:|--:|--:|--:|
| The encoder has all fragments | 4.0 to 4.3 | 4.2 to 4.3 | 6.3 to 6.5 or later | 2.0 or more |
| It has built all blocks | 4.3 to 4.6 | 4.7 to 5.2 | 6.4 to 6.5 or later | 1.1 or more |
| The sniffer's coverage is on the index | 6.1 to 6.7 | 7.2 to 7.8 | 7.6 to 8.3 | 0.3 to 0.7 |
| The same with 2% of the machines destroyed | 6.7 to 7.2 | 7.4 to 7.7 | 8.2 to 9.2 | 0.8 to 1.5 |

The method folds the first two phases at 6.5 s, so a later end is counted for the next slice.

| Fetch, in ms | Total | Lookup | Then the audit entry | Then the first blocks | Rest |
|---|--:|--:|--:|--:|--:|
| Typical | 76 | 27 | 27 | 8 | 13 |
| Slowest 1% | 295 | 147 | 89 | 13 | 46 |
| Slowest 1% across the destructions (p99 371, none of 4,082 failed) | 539 | 264 | 186 | 34 | 56 |

| Share of each second, median machine | Relay | Gateway | Proxy | Index |
|---|--:|--:|--:|--:|
| Computing, outside the kernel | 5.2% | 5.3% | 8.9% | 48% |
| In the kernel | 2.2% | 2.3% | 3.0% | 8.1% |
| Runnable, waiting for a core | 7.4% | 6.4% | 8.9% | 23% |
| Disk busy, beside the above | 6.7% | 6.9% | 7.0% | 11% |
| Idle, waiting for a timer or a peer | 85% | 86% | 79% | 20% |

**Why the last were last.** The six last to publish were again gateways, and the hosts took 0.3 to 2.2 cores from each. Five of the six last to build blocks had lost 0.7 to 2.2 cores too. 447 fragments per second came after their block, against 119.

**Checks.** No call was shed and no packet dropped. All 3,000 sampled calls that ended before 200 s were exact. Of 1,200 calls that ended during the destructions, and 600 of the destroyed relay, none had a foreign packet or a silent loss.
The check of the 1,200 still failed: seven calls had packets out of causal order, in the examples on two relays whose generators ran 2.4 and 1.2 s late, and one had a gateway's `200 OK` 100 ms early. The first run had such a call too, and I did not find the cause.
None of 933 calls that passed no destroyed machine had a gap, but 41 of them were sealed after 51 s, which `bench.blast_radius` counts as affected. The sealers counted 19 seals after 60 s, the latest after 146 s; no sampled call took over 58.4 s.
One of the 383 waiting commands exited with 1, and its message was not kept.

## What stands in the way

- **CPU is 5.5 times its limit, and the speed work gained 2% here.** The sniffers saved 2.0 cores, and the index's new row coder and early seals spent 1.2. The 68,000 requests/s are unchanged. The next gain is one message per peer and batch.
- **A fetch waits at the index.** Lookup and audit entry are 54 of 76 ms, at a round trip of 2 ms. An index node computes for 0.57 s of each second, and for 1.08 s with one of twelve down. Sealing and lookups need separate threads, or fewer evaluations per call.
- **An early seal takes 6.2 s where its rule needs 2.2 s.** That equals the time to publish a slice, so a waiting lookup may gain little on separate machines. Its steps were not timed.
- **1,000 nodes with 150,000 calls were not run.** With its generators that needs over 2,000 cores.
