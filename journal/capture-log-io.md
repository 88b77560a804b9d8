# Capture log I/O and batch interval

A 2,000-call relay writes about 36 MB/s of log, and its mirror writes it again. All figures are from one shared 32-core
virtual machine with ext4 on a virtio disk.

## Buffered against direct I/O

`log_io_benchmark` writes and syncs files of 50 batches and removes them. The table gives the writing thread's CPU
microseconds per batch in two runs, at a load average of 3. Journal and kernel worker threads are not counted.

| Method | 400 KiB | 2,000 KiB | 4,000 KiB | 8,000 KiB |
|---|---|---|---|---|
| Buffered | 386, 350 | 1,259, 1,269 | 3,686, 4,392 | 10,033, 6,796 |
| **Direct** | 125, 122 | 236, 222 | 425, 371 | 519, 800 |
| Direct, recycled files | 70, 135 | 155, 224 | 217, 289 | 543, 696 |
| Direct, from huge pages | 102, 137 | 111, 245 | 254, 417 | 205, 216 |

At the default 100 ms (4,000 KiB, 40,000 observations), buffered I/O costs about 100 ns per observation and copy, and
direct I/O 10 ns. I expected recycling to matter, because every append changes the file size. It saves 2 to 5 ns per
observation and would leave old packets on the disk, so files are deleted. Huge pages gain no more at that size.

## Batch interval against loss window

A live cluster with a 2,000-call relay, one 30 s run per interval, at a load average of 52 to 63. The loss window is the age
of the newest batch in the mirror's file, sampled about 220 times at random instants. CPU is in milliseconds per second.
Both nodes also store segments, and each writes two logs.

| Interval | Loss window p50, p99, maximum (ms) | Relay: log threads, event loop | Mirror: log threads, event loop |
|---|---|---|---|
| 20 ms | 19, 195, 247 | 25.6, 114 | 24.9, 95 |
| 50 ms | 44, 241, 288 | 13.1, 85 | 13.8, 73 |
| **100 ms** | 71, 191, 262 | 9.4, 82 | 10.6, 72 |
| 200 ms | 130, 241, 264 | 9.4, 83 | 10.8, 72 |

Nothing is gained beyond 100 ms, and 20 ms costs 85 ms/s more. The tail does not depend on the interval, so it comes from
stalls, probably the slice cut and the checkpoint on an oversubscribed machine. The worst sample misses the 250 ms target.
In one actual destruction, the gap began 45 ms before the kill.

## Wakeups per batch

An empty batch costs its sniffer and mirror about 1.7 ms together, nearly all in thread wakeups with cold caches. That is
17 ms/s, or about 380 ns per observation on a machine of average load.

| Option | Result |
|---|---|
| Encode the batch in the capture job, let the local write's result wait for the next poll, and set `SO_RCVLOWAT` to the rest of a large frame | Kept. Measured only together, side by side: event loop wakeups of 12 nodes fell from 950 to 599 per second, and its time from 632 to 548 ns per observation. That build also had the next row |
| Let the mirror's result wait too | Rejected. Each batch then stays in the rings for another 100 ms, and the test of a 2 s restart overflowed them by up to 2% |
| Let both writes of a batch without input wait up to 500 ms for later ones. The mirror still gets it at once, and acknowledges it after its sync | Kept. Such batches were 22% of a benchmark run, because they continue until the last seal. In separate runs, 12 nodes without traffic took 145 ms/s before and 84 to 100 ms/s after, and their log threads then woke about 115 times per second |
| Let the mirror acknowledge from memory and sync once per second | Not built. It would save about a quarter of the cost, but a mirror with a full disk would go unnoticed for a second |
| 150 or 200 ms batches on lightly loaded nodes | Not built. It would save a third to a half, and leave no slack below the 250 ms bound |
