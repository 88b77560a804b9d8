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
