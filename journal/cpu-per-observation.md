# CPU per observation

## Problem

The [baseline](baseline.md) took 3,160 ns of process time and 618 ns in the hook. The goal was `tcpdump -w`, about 1,300 ns.
It was not reached.

## Roofline

The limits are calculated, not measured. They assume 0.1 ns per byte for a copy from memory and for AES-GCM, 60 ns for a cache
miss that cannot be prefetched, and three observations per packet. The profile is `perf record -g` of all 12 nodes and the
generator at 278,000 observations/s, on a saturated Zen 5 virtual machine, before the changes below.

| Stage | Necessary work per observation | Limit, ns | Profile, ns |
|---|---|--:|--:|
| Hook | One clock read, one lock, one miss and 240 bytes | 150 | 570 |
| Ring | Read 240 bytes | 25 | 25 |
| Attribution, with SIP and checkpoints | Find the stream, write 120 bytes of log, and scatter them into fragments | 80 | 455 |
| Local and mirror log writes | Checksum and pin 120 bytes twice; DMA does the copy | 20 | 130 |
| Mirror, fragment and stripe transport | Encrypt, decrypt and twice copy 290 bytes | 115 | 1,045, the whole event loop |
| Compaction | 43 G.711 samples in 16 lanes, header columns and parity | 130 | 310 |
| Index and etcd | 1/5,000 of a call at 100 µs on each of 3 replicas | 60 | 215 |
| Total | | 580 | 2,750 |

A fetch of 3 minutes decodes 54,000 observations and sends 14 MB. Its limit is about 7 ms of decoding and 6 ms of encryption
and copies. The server [takes 82 ms of CPU](fetch-path.md).

I expected copies of packet bytes to dominate. But 111,000 observations/s cost 4,179 ns each and 278,000 cost 2,327 ns, which
is 1,100 ns per observation plus 28 ms/s per node. More than half of the benchmark's process time is therefore fixed: about
190 thread wakeups per node and second, each with cold caches. No user function has more than 3% of the profile.

## Changes

Equal runs differed by up to 20% between times, so each comparison is of clusters that ran at the same time. Each is a single
pair unless two are given, and a difference under 3% of the total is noise.

| Change | Figure | Before | After | Kept |
|---|---|--:|--:|---|
| 16 media ring shards, chosen by CPU | Hook, ns | 573 | 409 | Yes |
| | Merging the rings, ns | 15 | 29 | |
| One poll per 100 ms batch instead of two | Process, ns | 2,637 | 2,469 | Yes |
| jemalloc with transparent huge pages | Process, ns | 2,327 | 2,220 | Yes |
| | Page faults/s | 4,695 | 2,401 | |
| Freed extents kept for 120 s and split for any size, measured with one arena | Process, ns | 2,180 | 2,104 | Yes |
| | Page faults/s | 2,549 | 66 | |
| A 256 KiB thread cache and no cache index randomization | Process, ns | 2,220 | 2,258 | No |
| A checkpoint after 128 MiB of log instead of 4 MiB | Capture thread, ns | 417 | 399 | Yes |
| | Process, ns | 2,180 | 2,222 | |
| `-O3` with ThinLTO | Process, ns | 2,180 | 2,114 | No |
| Static archives, and SIMD dispatch without libhwy | Start-up, ms | 37 | 17 | Yes |

- A later pair showed no gain from huge pages and static archives together (2,662 and 2,637 ns).
- ThinLTO's gain is at the noise level, and every test executable would pay for it at link time.
- One sender had paid 370 ns in the hook and five senders 570 ns, which pointed at the ring's lock. Rings per CPU had been
  [rejected](capture-hook.md) because they divide the restart capacity. Overflowing into the next shard removes that objection.
- Each update of an array of maps waits for an RCU grace period, so all rings are registered in one call.
- With the [changes to background requests](scaling.md), context switches fell from 2,906 to 1,996 per second, and process time
  by 22%.

Against the baseline, process time fell from 3,137, 3,009 and 3,273 ns to 2,520, 2,458 and 2,567 ns. Kernel time fell from 763,
443 and 986 ns to 678, 429 and 802 ns.

Before the changes to background requests, a side-by-side run gave 362,000 observations per CPU-second for callcap, 224,000 for
pcapsipdump and 867,000 for tcpdump. The final run gave 345,000, 232,000 and 623,000, so the machine's noise exceeds that gain.

Two comparisons do not count, because the generator lacked CPU and fell about 25 to 45 s behind, which adds fixed cost. One gave
202,000 observations per CPU-second for the baseline and 254,000 for the current build. The other gave 311,000 for callcap,
274,000 for pcapsipdump, which wrote 14% fewer bytes than usual, and 124,000 for VoIPmonitor.

## Second pass

These are steady-state figures for seconds 20 to 40 of 2,000 calls on 12 nodes, in ns per observation. The two columns are
from different times on a shared machine. The linked entries have each change's own gain.

| Threads | Release 0.1.0 | After | Entry |
|---|--:|--:|---|
| Hook | 390 | 270 | [Array shards](capture-hook.md) |
| Event loop | 590 | 453 | [Wakeups per batch](capture-log-io.md), [connections](scaling.md) |
| Capture and cut | 395 | 354 | [The cut](engine-packet-path.md), [signaling](signaling-tracker.md) |
| Compaction | 291 | 178 | [Store](store-cpu.md) |
| Log and segment writes | 118 | 94 | |
| Index workers | 54 | 24 | [Index](index-cpu.md) |
| Process | 1,447 | 1,103 | |

- ThinLTO again gave nothing: 1,170 against 1,153 ns, and 1,075 against 1,103.
- A whole run costs about 550 ns more than its steady state. In a 40 s run, the first use of memory took 4.2 s, and the 40 s
  until the last seal about 7 s.
- The benchmark's kernel time, a difference between two runs, ranged from -817 to 1,086 ns. It cannot resolve the hook on a
  shared machine. One run printed 733,000 observations per CPU-second with a negative kernel time, which does not count.
- What remains has no large item: TCP is about 190 ns and AES-GCM 90 ns for 290 bytes, and the 100 ms log cycle about 170 ns.

## Third pass

The benchmark now takes the hook's time from the kernel's counter, and times the second half of the traffic for every tool.
The steady state of the second pass had ended before the first seal. Sealing and index flushes add about 75 ns.

[Lower memory use](engine-packet-path.md#memory-and-page-faults) and
[shared syncs of empty batches](capture-log-io.md#wakeups-per-batch) were kept. Profile-guided optimization, trained on the
benchmark itself, gave 1,290 against 1,335 ns. That does not pay for a second build or a committed profile.

Bulk transport is the largest item, at about 1 ns per byte for 290 bytes. Its TCP segments already average 41 KB, so only
fewer bytes would help.

`bench/alternatives/packed_fragments` has 11-byte packet records, and sends one digest in place of the payloads that an upstream node
captured too. I expected it to save 45 ns. Built into the sender and the store, it restored all 61,149 fragments of a run and cut
the cluster's traffic by 20%, but took 1,295 against 1,308 ns. Encryption and TCP saved about 60 ns, and its own copies and passes took
most of that. A late fragment would also make the store refuse the call's others, so an overload would add traffic. It is worth
another look only where bandwidth is scarce.

These designs were worked out but not built, and their gains are estimates:

| Design | Gain, ns | Why not |
|---|--:|---|
| Encode a call on its gateway, whose fragments then need no transfer | 70 | With two gateways or two relays in a call, the nodes disagree about the encoder, and payloads are stored twice. It also doubles a busy gateway's CPU |
| Such digests in the mirrored log | 45 | One node's loss would become its neighbor's too |
| Recycled log files | 35 | Recovery relies on a file's name, end and first checkpoint, and all three would have stale values |
| Small polls on the event loop | 25 | A poll that reattaches a hook would block all requests for 150 ms per interface |

## Not built

| Idea | Its whole share of the profile, ns |
|---|--:|
| Recycled log files, which need no block allocation or inode write | 38 |
| A packet record smaller than 28 bytes on the wire: its copies, and 10% of the bulk transport | 50 |

The hook alone costs about as much as tcpdump's kernel copy in three of four runs. Matching tcpdump would leave 370 to
550 ns for everything else, which is the calculated limit.

## Capacity

With 10,000 calls on one relay, the 256 MiB media ring holds 0.55 s, and it stayed full enough to shed calls while 12 nodes
wrote 450 MB/s to one disk. With 1 GiB, the capture thread reached its admission limit on Zen 3 and shed 3.6%. The slice cut
is about 28% of that thread and the checkpoint 12%. The cut now has [its own thread](engine-packet-path.md).

## Gain of 0.3.0 over the baseline

Three alternating runs each of `python3 -m bench.system --calls 2000 --no-tcpdump --sample 1000` on 32 vCPUs with AVX2, with
`CALLCAP_BUILD_DIRECTORY` selecting the build. The checker passed in all six.

| | Tag `baseline` | Release 0.3.0 |
|---|--:|--:|
| Process ns per observation | 2,261, 2,291, 2,458 | 1,520, 1,656, 1,460 |
| Hook ns | 598, 644, 724 | 300, 361, 303 |
| Observations per CPU-second | 350,000, 341,000, 314,000 | 550,000, 496,000, 567,000 |
| The same in the second half | 408,000, 387,000, 352,000 | 673,000, 583,000, 671,000 |
| Disk bytes per wire byte | 0.186, 0.187, 0.186 | 0.186, 0.189, 0.188 |
| Fetch p99 after the traffic, ms | 32, 37, 35 | 23, 35, 25 |

The median rate is 1.6 times the baseline's.

## Cost of the correctness fixes after 0.3.0

Three alternating runs each of `python3 -m bench.system --calls 2000 --no-tcpdump --sample 1000` on 32 vCPUs with AVX2, before block
format 2 and the [new data path](data-path.md). Both use the later generator and checker, with `CALLCAP_BUILD_DIRECTORY` selecting `callcap`.
Each run has a new seed and 60 s of the first mix. All 1,000 sampled calls were exact in all six.

| | Release 0.3.0 | With the fixes | Target |
|---|--:|--:|--:|
| Process ns per observation | 1,635, 1,477, 1,552 | 1,515, 1,766, 1,687 | |
| Hook ns | 322, 312, 333 | 278, 319, 327 | |
| Observations per CPU-second | 511,000, 559,000, 530,000 | 558,000, 480,000, 497,000 | |
| The same in the second half | 666,000, 642,000, 631,000 | 663,000, 588,000, 593,000 | 2 times 0.3.0 |
| Disk bytes per wire byte | 0.187, 0.188, 0.187 | 0.186, 0.186, 0.188 | |
| Bytes sent between nodes per wire byte | 1.36, 1.36, 1.36 | 1.37, 1.37, 1.37 | 0.70 |
| Bytes written to disk per wire byte | 1.37, 1.37, 1.37 | 1.40, 1.41, 1.40 | 0.95 |
| Busier relay: cores without the hook | 0.125, 0.137, 0.138 | 0.132, 0.150, 0.145 | |
| Its peak memory, MiB | 715, 713, 719 | 744, 734, 749 | |
| Fetch p99 after the traffic, ms | 22, 23, 39 | 25, 32, 26 | |
| Longest seal delay, s | 47.0, 48.0, 47.7 | 48.0, 47.8, 47.8 | 60 |

The median rate in the second half is 8% below that of 0.3.0, although the ranges overlap.
