# The capacity of one proxy

## Problem

The target is 10,000 new calls/s in 4 cores and 4 GiB. Admission starts to shed when the capture thread is 76% busy, so a call may take 76 µs of that thread. **The target is missed.**

Before this work, a live proxy that was offered 2,000 calls/s admitted 1,782 with 0.96 cores, of which the capture thread took 0.54, and had a peak of 2.5 GiB. Three limits lay close together:

| Limit | Calls/s | How it is known |
|---|--:|---|
| The capture thread | 2,600 | [Measured earlier](early-refusal.md#results) on an idle machine |
| The leg table's bytes, with a budget of 8 GiB | About 3,000 | Calculated from 90 legs per call/s, of 4.6 kB each |
| Its 500,000 legs | 3,300 | Calculated |

## Method

`proxy_benchmark --mode admitted --call-rate 1000 --seconds 90` runs the engine alone, and prints a digest of all its outputs. The machine had load averages of 50 to 400 on 32 virtual CPUs and no
performance counters, and one binary took 296 and 331 µs per call in two runs. So two binaries ran at once under `perf`, and the comparison is the ratio of the engine's samples, without page faults, to those of
the traffic generator in the same process. Each figure is one run, and differences under 3% are noise. A run under callgrind did not finish in 10 minutes.

## Changes

| Change | Its own effect |
|---|---|
| Idle legs are packed, first with the checkpoint's archive and a pass that removes zero bytes | **Rejected:** 11% more CPU, and 1,550 bytes per leg |
| The same in one pass, with presence bits, times relative to the leg's, and IPv4 addresses in 4 bytes | Packing and unpacking take 7% of the engine. The checkpoint falls from 193 to 117 MiB, and the peak memory from 1,613 to 1,219 MiB |
| SIP and SDP lines are scanned in blocks; the branch, last Via and Record-Route are found once; fewer hashes for ICMP quotes | In the profile, parsing falls from 8.4% to 5.8% and the packet history from 3.3% to 1.7% |
| A signaling frame stays only in the log, and the thread that builds fragments groups the frames | Ratio 2.32 to 2.12. Peak memory 1,201 to 1,136 MiB |
| The leg of the fourth next packet is prefetched, by a guess at its Call-ID | At 3,000 calls/s, ratio 2.27 without any prefetch of legs, and 2.11 with it. At 1,000 calls/s it costs as much as it saves |
| A checkpoint copies only pointers to the packed legs on the capture thread | Not measured alone. Their serialization had been 8% of the live thread |
| All | Ratio 2.39 to 1.99: **17% less CPU**, with the same digest. Peak memory 1,613 to 1,153 MiB, including the generator |

A leg is idle when it has nothing to publish, no local media port, and no attempt that was active in the last 10 s. It is packed 3.7 times, at its timers. A lookup unpacks it for a second or two.
Only a timer changes the size that admission counts, because a replay has other lookups than the live engine. The limit on the number of legs is now 2,000,000.

Nine sweeps read every leg, which would now unpack them all. So a packed leg has its hops, times, and 16-bit keys of its addresses and ports, and each sweep states which legs can match.
A build that never packs gave the same dumps and gaps in 60 simulation seeds. `split` gave identical files for 352 captures. One of six seeds had another `dump_digest` than the code before
the work; that comparison also included three other commits and smaller checkpoints, and the cause was not traced.

## What stands in the way

The profile is flat. These are the shares of the engine at 3,000 calls/s, where a call took 200 µs on the loaded machine:

| Part | Share | Could it leave the thread? |
|---|--:|---|
| Bindings, also those of received offers | 17% | No: they read the topology and other legs |
| Timers, without bindings | 12% | The packing, which is 3% |
| Relay control | 9% | Its parsing, which is 2% |
| Linking | 7% | No: one index of all Call-IDs |
| Dialogs | 6% | Yes |
| Parsing SIP and SDP; the packet history | 8% | Yes |
| Prefetching legs | 9% | Only with the legs |

Sharding dialogs and parsing by Call-ID would move about a fifth of the work, and the target needs over three fifths. Nearly every message also reads or writes the link index, whose
results depend on the order of all calls' messages. Whole trackers per shard would lose the links between a B2BUA's legs, unless they exchanged link keys as nodes do, which changes the output. That design was not built.
Profile-guided optimization was not tried.

A live run at 3,500 calls/s, before the checkpoint left the thread and at a load average of 100, shed 48% of its calls and dropped no packet. So it gives no capacity. `bench.system.proxy` measures that on an idle machine.

## Round-trip time

In that overloaded run, 6,000 SIPp transactions took 0.149 ms at the median and 0.369 ms at the 99th percentile through a captured interface, and 0.146 and 0.297 ms at the same time through one without capture.

## Wrong guesses

- Removing zero bytes would halve a leg. Most of its bytes are times and hashes.
- A leg that is unpacked into recently freed memory would be so much warmer that packing costs nothing. It about equals the checkpoints' saving.
