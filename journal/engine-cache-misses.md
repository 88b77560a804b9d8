# The engine's cache misses

## Problem

The capture and cut threads take 40% of a sniffer's CPU time. A relay with 270 calls polls ten times per second, and finds its tables outside
the cache each time. Half of its engine time went to work per call, per stream and per peer. The goals were 1.5 times the observations
per CPU-second, and 20,000 calls on one relay. **These changes do not reach the first, and the second was not shown.**

## Method

`cluster_benchmark` runs the engines of a whole scenario in turn on one thread, so each poll is cold, and prints digests of all outputs and logs.
Old and new programs ran at the same time under `perf`, once each, on 32 vCPUs at load averages of 50 to 460. Two equal programs on one core
differed by 1% in total. Two cores differed by up to 7%. The digests of outputs and logs did not change. That traffic has no flood and no slice above 1 GiB.

## Work per call and per peer

26 nodes with 4,400 calls at a fifth of the packet rate. The changes were built together, and each row is its own function in the profile, in
percent of the old engine's time.

| Change | Before | After |
|---|--:|--:|
| Bindings, upstream attributions and filters are found by hash, not in B-trees | 3.2 | 1.2 |
| The streams and bindings of a tick's evaluations are prefetched together | 9.7 | 6.9 |
| A stream is swept only when a range can have ended, not each second | 2.6 | 1.5 |
| Planning a cut prefetches its streams | 1.8 | 0.8 |
| Adding a fragment's tracks reserves and prefetches | 1.1 | 0.4 |
| Leg timers are in a hash table, not a tree | 1.5 | 0.4 |

| Engine time per node, ms/s | Before | After |
|---|--:|--:|
| Relay | 14.0 | 11.3 |
| Gateway | 19.3 | 16.2 |
| Proxy | 43.3 | 40.9 |
| A nearly idle relay among 388 nodes | 1.87 | 1.01 |

The last row is the cost of the peers: each tick walked a tree of all of them twice, and each second looked all of them up in four more.

## Work per packet

| Change | Figure | Before | After |
|---|---|--:|--:|
| A small cut prefetches a fragment's next bytes when it writes a packet, and its payload table is as short as the longest copy | The pass with 270 calls per node, % | 12.9 | 8.3 |
| | With 1,000 calls per node | 12.8 | 12.0 |
| The copy detector prefetches a packet's buckets when it is added | Its search, % | 1.9 | 1.0 |
| Above 75% of the memory limit, a call's RTP is admitted by its track, without three lookups | `engine_benchmark`, 2,000 calls, ns per observation | 758 | 321 |

Below that limit the last row takes 305 ns. Any flood that fills its share keeps an engine above it. I found it by giving a benchmark too little memory.

## Not kept

| Attempt | Result |
|---|---|
| A linear-probing table for the packet's stream (`bench/alternatives/slot_index`) | Nothing with 270 calls. With 10,000 calls, 300 against 316 ns per observation, in one run |
| With it, blocks of 128 packets | 320 ns |
| A track reuses its Rice mode within a batch (`bench/alternatives/rice_history`) | 10% less time to encode a batch, for 0.4% more log. It is worth taking, but changes the batch sizes of the simulation, which was not repeated with it |
| No packing of idle legs in a small table | 6% less work per call, of which the checkpoints took back about half |
| Refreshing a call's legs once per flow, not per stream | 2.4% against 4.4% before. It changed the peer updates, so only its prefetches were kept |

I expected repeated derivation of bindings and copies of messages to dominate. Derivation in timers is 2% of the work per call, and no protobuf function has
0.5%. After the changes, no function outside the packet path has 2%. Much of the remaining time is at the prefetch instructions, probably for TLB misses.

## One relay

On an idle machine, `bench.scale.one_node` first lost calls at 14,300 to 17,300 calls before these changes, and never recovered. Its profile gave three limits:

| Limit | Measurement | Change |
|---|---|---|
| The log thread stalls, and batches keep their ring space | Busy for 100 to 400 ms before each loss. The ring holds 350 to 390 ms | By reasoning, it is the removal of a file of over 1 GB. Its space is now freed on another thread |
| The engine waits for a cut that exceeds 1.6 s, and reads no ring | 1.1 to 1.5 s for 14,000 to 16,500 calls | One more thread for each GiB of a slice |
| The polling thread | 0.55 to 0.64 cores, or 0.77 for 20,000 calls. Shedding starts at 0.76 | Less work per call, as above |

Each thread of a cut decodes the whole log. For 20,000 calls on the loaded machine, three threads took 4.8 s of CPU time per slice, and one 3.0 s. Two were not measured.

**No valid live run has these changes.** On the loaded machine the generator took 4 cores for 460,000 observations per second, and 15,000 calls need 2.7 million.

## What stands in the way

- **The engine is too small a share.** A gain of 10 to 20% in it is 4 to 8% of a sniffer. The hook was not changed.
- **20,000 calls need about 3.6 cores,** of which block encoding takes 1.5, so four cores leave no room to catch up.
- **A late relay does more work,** as [before](relay-capacity.md#what-stands-in-the-way), so one stall still ends in a collapse.
- **A checkpoint and its repeated batches are written before the next batch,** and the event loop is busy for up to 95 ms between two polls.
