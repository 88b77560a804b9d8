# The engine's packet path

## Problem

A relay with 2,000 calls gives the engine 400,000 observations per second. Each must be logged at once, but its call is
known only seconds later. The budget was 100 ns per observation and about 450 MiB.

## Design

The log batch is the packet buffer, so a payload is copied twice: into the log, and into its fragment when the slice is
cut. Per-stream buffers would need a third copy to join a call's streams, and were not built. The log takes 94.4 bytes per
214-byte G.711 observation on a relay: a 14-byte entry and half a payload.

## Measurements

`engine_benchmark` at 2,000 calls, in thread CPU time, three runs each. The machine had a load average of 15 to 50 on 32
cores, so only rows that were run alternately compare well.

| Change | Before, ns per observation | After | Alternated |
|---|---|---|---|
| Prefetch ahead of the log's write and read positions | 153, 160, 188 | 178, 136, 116 | No |
| Cut in blocks of 64 packets, prefetching their destinations | 178, 136, 116 | 154, 150, 143 | No |
| Index recent packets by hash only when a search needs it | 116, 143, 152 | 98, 93, 103 | Yes |
| Build each packet record in place | 107, 132, 102 | 123, 135, 109 | Yes |

Only the deferred index is a clear gain. The profile had charged 16% of all time to the copy of the packet record, but
removing the copy gained nothing, so the stall was a cache miss and not store forwarding.

Cutting 16 MiB of log per 100 ms tick instead of 48 MiB shortened the longest engine call from 50-60 ms to 22-39 ms.
Buffering small fields and reserving the output halved the time of an 8 MB checkpoint, from 31 ms to 16 ms in one pair of
runs.

## The cut on a second thread

The cut was half of the engine's time and limited one sniffer to about 9,600 calls. It needs no engine state once each track has
its builder, so a slice above 16 MiB is now cut and serialized on another thread. The engine joins that thread at the tick
at which the incremental cut used to end, which keeps replays identical. The longest engine call at 2,000 calls fell from
31-40 ms to 7-8 ms, in four concurrent runs each. The total CPU time did not change measurably.

Three attempts to make the cut itself cheaper gained almost nothing. The figures are means of six concurrent runs, in ns per
observation on the cut's thread:

| Variant | ns | Kept |
|---|--:|---|
| Dense payload cursors, no builder access for tie ranks, and a 32-bit rank | 77 | Yes |
| Also building each record in place | 74 | Yes |
| Staging eight records per track, to save TLB misses | 73 | No |

One load had 80% of the samples of the inner function. It read 32 bits of a field that was just stored as 16, so it waited for
all earlier stores. Fixing that only moved the samples to the stores: the pass is bound by memory.

## Memory and page faults

On a virtual machine whose host takes free pages back, the first use of a huge page cost up to 7 ms. Page faults were 11% of a
benchmark run, and half of the capture thread's time in a 10 s ramp to 10,000 calls. The relay with 2,000 calls peaked at 1,022 or
1,082 MiB, by seed. Each row is one pair of live clusters, which ran at the same time except in the ramp.

| Change | Figure | Before | After | Kept |
|---|---|--:|--:|---|
| Packet records written into the serialized fragment | The cut's thread, ns | 101 | 73 | Yes |
| | Relay with 2,000 calls, MiB | 1,082 | 1,029 | |
| Payloads in 16 KiB pieces, taken from the chunks that the cut has just released | The same | 1,027 | 913 | Yes |
| A thread that faults in spare chunks | The log's faults on the capture thread in the ramp, ms/s | 221 | 51 | Yes |
| | All its faults, ms/s | 351 | 369 | |
| A cache of 16 large buffers | The same | 369 | 206 | Yes |
| | Clearing pages on 12 nodes at 2,000 calls, ms/s | 25 | 12 | |
| Merging the rings in runs of one shard | `poll_packets` on 12 nodes, ms/s | 16.9; 15.0 | 14.6; 13.8 | Yes |
| Blocks of 128 packets, with prefetches between the packets | Finding and recording them, ms/s | 46 | 44 | No |

The spare chunks gained nothing alone. The faults moved to the 19 MB batch buffers, probably because the allocator splits a freed
one for small requests. The two together lowered the thread's busiest 2 s from 85% to 69%.

I expected the recorder to wait for memory. Its samples are instead spread evenly over about 370 instructions per packet.

With the default 256 MiB media ring, 10,000 calls now shed nothing, but lose up to 0.5% of their packets. A checkpoint then has 77 MB
and stops the polls for 240 to 510 ms, and the ring holds 550 ms.

## Misses

With the load average above 100, the final code took 104 to 163 ns per observation at 2,000 calls and 169 to 229 ns at
10,000, where the longest call was 174 to 267 ms. The cut's scattered writes are half of the profile there. The benchmark
process peaks at 565 to 585 MiB at 2,000 calls, including its proxy engine: the log of 7 to 8 s and the fragments of one
slice exist at the same time.
