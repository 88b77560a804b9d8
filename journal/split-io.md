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
