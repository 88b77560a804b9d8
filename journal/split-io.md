# Memory and I/O in split

## Problem

A dump can be written only after its call's 37 s tail, because its first block lists the gaps. Keeping every open
call's packets in memory would take gigabytes at 2,000 calls. The engine's fragments also share 2 MiB buffers, so one
long call would pin its neighbours' packets.

## Choice

Every fragment goes to one unlinked file with reusable slots, and the kernel decides what stays in memory. Peak resident
memory is 141 MB for 150 concurrent calls in 1.4 GB, 153 MB for 400 in 2.3 GB, and 543 MB for 2,000. Writing and reading
that file took 13% of the CPU time in the first profile.

## Writes

6.66 million packets in per-node files, on a shared virtual machine with ext4. Medians of alternating runs, in seconds:

| Variant | System time | Wall time |
|---|---|---|
| Load average 18 on 32 cores, 4 runs | | |
| Unaligned 64 KiB writes | 2.05 | 5.0 |
| Dumps in aligned 256 KiB writes | 1.85 | 5.0 |
| Also aligned spill slots (chosen) | 1.75 | 4.7 |
| Load average 57, 5 runs | | |
| As chosen | 4.23 | 7.8 |
| Dumps with `O_DIRECT` | 3.00 | 9.4 |

Direct I/O was one `fcntl(F_SETFL, O_DIRECT)` before each full block in `AlignedWriter::flush_buffer`. It saves system
time, but the user waits for the disk, so it was rejected.

## Speed by input and machine load

On a shared 32-core AMD EPYC virtual machine, measured with `/usr/bin/time callcap split` on the output of
`callcap-traffic generate`. System time is 35 to 70% of the total and varies with the machine's load.

| Input | Load average | Packets per CPU-second | Peak memory |
|---|---|---|---|
| Per-node files, 150 concurrent calls, 6.7 million packets | 18 | 1.24 to 1.70 million | 141 MB |
| The same | 48 to 58 | 0.74 to 1.32 million | 141 MB |
| One file, 400 concurrent calls, 11.2 million packets | 48 | 0.87 to 1.20 million | 153 MB |
| One file of 10 s, 2,000 concurrent calls, 3.3 million packets | 53 | 0.62 to 0.80 million | 543 MB |

## Second pass

On the benchmark's file, the kernel took 42 to 61% of the CPU time, and clearing new pages alone 21 to 39%. Of the user time, the
engine had 59%, the merge 11%, JSON 8% and manifests 4%. The merge [became faster](causal-merge.md), JSON objects no longer copy
their members as they grow, a fragment is spilled with one write, and the engines are freed before the last dumps are written.
The last three are each below the noise. The output has the same bytes. Two runs then gave 777,000 and 926,000 packets per
CPU-second, 4.1 and 4.9 times pcapsipdump. Memory stayed at 550 MiB, most of it the engine's 7 s of packets.

Writing 2,744 files of 472 KiB, in seconds of system time:

| Writes | Three runs | Four runs a minute later |
|---|---|---|
| 256 KiB (kept) | 1.02 to 1.98 | 0.56 to 0.70 |
| 64 KiB | 0.50 to 0.64 | 0.67 to 0.97 |
| 65 KiB, unaligned | | 0.89 to 1.09 |
| After `fallocate`, 256 KiB; 64 KiB | 0.69 to 5.99 | 0.55 to 0.64 |
| `O_DIRECT` | 0.63 to 1.23, with 1.7 to 3.4 s of wall time | |

The first column suggested smaller writes, and the second contradicted it.

Other inputs, with the three programs running at once, in CPU seconds:

| Input | Before | After | pcapsipdump |
|---|--:|--:|--:|
| One hour with 2 concurrent calls, 1.5 million packets, two runs | 0.88, 0.73 | 0.83, 0.85 | 0.76, 0.75 |
| 21,801 calls, 5,000 concurrent, with a hundredth of their media | 22.9 | 19.9 | Stopped after 95 |

The lead over pcapsipdump therefore comes from concurrency. With few calls there is none.

## Third pass

The input is the benchmark's: 5.2 million packets of 2,000 concurrent calls in 1.16 GB. One binary took 3.8 to 11.5 CPU seconds
on such files within an hour, so two builds were profiled at the same time, later on one core, and compared by function.

### Roofline

| Unavoidable step, measured with a C loop | CPU seconds |
|---|--:|
| `read` of the input from the page cache | 0.28 |
| Creating and writing 1.3 GB of files, twice the time for 0.63 GB | 0.55 |

That is about 6 million packets per CPU-second. A run of 4.5 s with almost no page fault time had 1.5 s of file I/O, 0.8 s of
signaling and attribution, 0.5 s in the engine's packet path, and about 0.4 s each for the cut, the merge, and manifests with JSON.

Most of the variance is the first touch of memory. This virtual machine reports free blocks of 2 MiB to its host after 2 s.
Touching 600 MiB then takes 2.1 to 2.5 s with huge pages, 0.04 s directly after they were freed, and 0.5 s with small pages.

### Kept

| Change | Its functions before and after, in ms |
|---|---|
| `EngineOptions::store_fragment`: the cut keeps references into the log, then gathers and spills one fragment at a time | Cut and spill: 972, 658 in one run, and 534, 475 at 1,000 calls. Peak memory: 609, 436 MiB |
| Bindings in a B-tree, and not indexed again if their keys are unchanged | `store_binding`: 248, 122 |
| A count of each leg's linked bindings, so that `find_root` reads none of a root's | `apply_change`: 179, 84 |
| `refresh_legs` in three passes with prefetching | 47, 34. With long calls and sparse media: 251, 123 |
| Prefetching headers as packets leave the reorder window | With `predict_slots`: 174, 144 |
| Filling vector elements in place, because copying a temporary stalled on store forwarding | `parse_records`: 42, 32. `enqueue_track`: 125, 99 |

A sniffer does not use `store_fragment`, because its capture thread must not block for a cut.

### Rejected

| Attempt | Result |
|---|---|
| `mmap` of the input | 0.38 to 0.41 s, against 0.28 s for `read` |
| Small, populated pages for the log | Total time -5%, +3% and -1% |
| One allocator arena | 15 MiB less |
| [`fallocate` before writes](../bench/alternatives/split_io/preallocation.patch) | 56 to 91 ms less, for code that depends on the filesystem |
| [A printer for the JSON tree](../bench/alternatives/split_io/json_printer.patch) | 21 to 33 ms less. The guess was 90 |
| Comparing addresses as two words | `capture_endpoint`: 58, 56 |
| Serializing only records with equal times in `assemble_calls` | 103, 47, but 220, 183 with short calls, where it matters |

Not tried: spilling payloads by track before their attribution. It would remove most of the remaining memory, which is the engine's
7 s of packets, but needs small writes and reads, and a second kind of log.

### Result

Five alternating runs of `python3 -m bench.system.split --baseline ...`, in thousands of packets per CPU-second:

| Tool | 1 | 2 | 3 | 4 | 5 | MiB |
|---|--:|--:|--:|--:|--:|--:|
| callcap | 1,162 | 1,301 | 1,214 | 1,098 | 1,099 | 437 to 442 |
| 0.2.0 | 1,117 | 1,149 | 976 | 1,177 | 960 | 595 to 621 |
| pcapsipdump | 236 | 218 | 263 | 229 | 205 | 28 |
| VoIPmonitor | 164 | 181 | 203 | 195 | 247 | 351 to 355 |
| callcap / fastest other tool | 4.9 | 6.0 | 4.6 | 4.8 | 4.4 | |

The median of 4.8 misses the target of 5. Two earlier runs, with the first three changes, gave 2.6 and 7.4. The benchmark changed
too: it deleted each tool's files, and ext4 without a journal then searched past the freed inodes for each new file. `openat` took
900 ms after a deletion and 240 to 320 ms otherwise. Compare therefore with the row of 0.2.0, and not with older figures.

Other inputs, with both builds on one core. The output of each file and of the directory has the same checksum as that of 0.2.0.

| Input | CPU seconds of 0.2.0 | Now | MiB of 0.2.0 | Now |
|---|--:|--:|--:|--:|
| The benchmark's file | 7.4 | 6.2 | 633 | 446 |
| The same as pcapng | 4.7 | 4.2 | 609 | 444 |
| 1,000 calls for 28 s, three runs | 3.4, 4.6, 4.7 | 3.1, 4.3, 4.4 | 320 | 237 |
| 1,000 calls for 60 s from a pipe, three runs | 8.3, 12.2, 12.2 | 8.9, 11.7, 12.3 | 320 | 240 |
| 12,451 short calls | 8.1 | 7.7 | 138 | 129 |
| Per-node files of 100 calls | 1.6 | 1.5 | 112 | 89 |
| One hour with 2 calls | 0.92 | 0.94 | 35 | 35 |

So the gain in time shrinks with the length of the input, because page faults are a fixed cost. In alternating runs, `split` was
4.7 and 4.9 times as fast as pcapsipdump with 500 calls for 80 s, and 1.1 times with 2 calls. A file of 2,000 packets takes 17 to 19 ms.

Memory does not follow the length: 2,000 calls for 60 s peaked at 461 MiB, and 27,462 calls in 30 minutes, 500 at a time with
sparse media, stayed at 68 to 72 MiB. An open call keeps a record per slice, so 500 calls of 15 minutes on average reached 96 MiB.

## Dumps on other threads

The target is 0.95 times the speed of `tcpdump -r -w`, which `bench.system.split` now runs too. In a profile of the benchmark's file, 28% of the time was dumps and
manifest files, 15% the cut with its spill file, 6% reading, and 40% the engine. Up to four threads now write the dumps. The output has the same bytes, and the CPU time is unchanged.

| Elapsed seconds in two alternating runs, at a load average of 130 | `tcpdump -r -w` | 0.4.0 | One thread | Four threads |
|---|--:|--:|--:|--:|
| 300 calls for 120 s, 1.4 GB | 4.1, 3.8 | 9.3, 6.1 | 5.9, 6.9 | 4.7, 3.8 |
| 2,000 calls for 15 s, 1.1 GB | 2.6, 2.4 | 8.9, 8.7 | 6.9, 7.7 | 5.0, 4.2 |

That is 0.9 to 1.0 times tcpdump's speed on the first file, and 0.5 to 0.6 times on the second, whose calls all end with the input. By CPU time it is 0.4 to 0.75 times, so
**the target is missed** except by elapsed time on long files. The kernel copies a payload four times, where it copies tcpdump's twice, and the engine alone takes as long as tcpdump.
