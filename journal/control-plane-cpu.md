# CPU of per-call and fixed work

## Problem

Halving the CPU per observation needs the work outside the payload path cut from about 410 ns to 160 ns. **That was not reached.**
`bench/alternatives/control_plane/control_plane.patch` has the first attempt. The [second pass](#second-pass) put its local
optimizations into the product, and none of its changes to requests or their timing.

## Method

The benchmark's 12 nodes carried 2,000 calls with 1/50 of the RTP packets. Thread times are from `/proc`, for seconds 90 to 120, in ns per
observation at the full 587,000 per second. They include the log cycle and some encoding, and no RocksDB flush. The machine was
overloaded: nearly equal builds took 514 to 855 ns at different times, and 514 and 519 ns at the same time. Compare only concurrent runs.
Each comparison is a single pair, and the random choice of mirrors alone moves it by about 10 ns.

## Profile

Of 710 ns of samples without etcd, no function of the project has more than 7 ns.

| Kind of work | ns |
|---|--:|
| Capture thread: SIP and relay control 34, leg timers 11, peer updates 15, attribution and stream upkeep 43, other 40 | 143 |
| Index workers: journal and buffer 27, storing 21, zstd 12, manifests 20, reads 22 | 102 |
| TCP, for an estimated 700 small messages per second | 70 |
| Sleeps and wakeups, 1,460 per second | 55 |
| Log writes and syncs | 49 |
| Protobuf, and the allocator, which overlap the rows above | 50; 44 |

## Options

| Change | Before, ns | After, ns | In the patch |
|---|--:|--:|---|
| The code copied to anonymous huge pages | 514, 519 | 484 | No. It conflicts with `MemoryDenyWriteExecute`, and hides the symbols from profilers |
| jemalloc thread caches of 2,048 to 4,096 objects, collected every 64 MiB | 514, 519 | 487 | With smaller values. Their memory was not measured |
| The whole patch, with perf running | 855 | 814 | |

The parts of the patch were not measured alone. These are their stages in that last pair:

| Part | Stage | Before, ns | After, ns |
|---|---|--:|--:|
| The response to a peer update waits for another message; witnesses of the time send one probe; the sealer reads two replicas | TCP send and receive | 65 | 52 |
| The sealer reads two replicas | Reading rows | 10 | 6 |
| The seal filter reads only the write buffer | Seal filter | 7 | 4 |
| One pass over a row, an arena, and sorting by integer prefixes | Journal, buffer and storing | 63 | 57 |
| Records are serialized for sorting only if they tie | Manifests | 31 | 28 |
| Larger thread caches, and `MADV_COLLAPSE` on the executable | Capture thread | 150 | 149 |

The last row shows none of the 10% that the two experiments gave that thread. Whether the kernel collapsed the pages was not checked.

## What is left

The patch passed the index's unit tests, but had no simulation sweep, fault test or test of its delayed responses. It also gives
publishers a [witness](stale-replicas.md), in place of saving their marks every 5 s.

Its 5% confirms that tuning does not reach the target. A call writes about 8 kB of records to each of three replicas, and each pair of
its nodes exchanges a request and a response every 100 ms. One record for all slices of a leg, and one message per node and batch,
would remove most of both. Each needs a new format that a mixed cluster negotiates.

## Second pass

The correctness fixes after 0.3.0 made the work per call more expensive. Two clusters ran at the same time, with `perf` on seconds 30
to 60. At load averages of 65 to 185 the generator reached only 90,000 to 350,000 of 587,000 observations per second, so work per call
and fixed work weigh 1.7 to 6 times too much in the ns figures. Each row is one pair unless it gives two.

| Change | Figure | Before | After | Kept |
|---|---|--:|--:|---|
| A stream with over 8 ms of jitter checks its clock rate twice per second, not for each packet | That check, ns | 98 | 17 | Yes |
| A leg's bindings are updated in place, and share their `a=rtpmap` text | `tracker_benchmark`, µs per call | 188 | 175 | Yes |
| | Its memory, MiB | 1,235 | 1,133 | |
| One pass over an index row, and an arena | `RowTable::add_row` against 0.3.0, ns | 4.8 | 2.3 | Yes |
| Thread caches are collected after 16 MiB of allocations, not 64 KiB | Allocator, ns | 147 | 131 | Yes |
| | Allocator in `split`, ms | 353 | 309 | |
| Freed memory is kept for 15 minutes, not 2 | Page faults in 30 s | 1,824 | 899 | Yes |
| | Their time, ns | 89 | 91 | |
| | Memory per node with both allocator changes, MiB | 83 | 93 | |
| Thread caches of up to 4,096 objects | Memory per node, MiB | 76 | 154 | No |
| | Page faults, ns | 55 | 143 | |
| `MADV_COLLAPSE` on the executable | Code in huge pages, MiB | 0 | 10 | Yes |

- The first row is so large because the late generator gave every stream high jitter. A quiet network does not have that cost.
- I expected the allocator's decay to explain the page faults, but their time stayed. Nearly all of it is in a few huge page faults, and the resident size
  still fell during the run. The engine's own pool unmapped each chunk that one slice had not needed, and now waits for a minute.
- These were not measured alone: that pool, the time that huge pages for the code save, the scan for shared addresses on a node that has
  none (3 ns before), and the manifests that the sealer built for calls in progress and did not read (4 to 8 ns before).

Beside 0.3.0, with both builds on one core except for the index:

| Benchmark | 0.3.0 | After |
|---|--:|--:|
| `engine_benchmark` with 2,000 calls, ns per observation | 170 | 167 |
| `index_benchmark` at 200 calls/s, cores | 0.34 | 0.29 |
| `tracker_benchmark`, µs per call | 95 | 161 |
| Its memory and its checkpoint, MiB | 834, 98 | 1,140, 202 |
| `split` of 5.2 million packets, CPU seconds | 6.33, 7.27, 7.10 | 6.64, 7.59, 7.44 |

**The tracker is still 1.7 times as expensive as in 0.3.0.** A proxy now derives all eight bindings of a call, also those that no node owns, keeps them for
30 s after their end, and examines them at each timer. Address moves need that. Omitting the bindings that relay control repeats would save
up to half of them, but changes what an unknown address can be matched with, and was not tried.
