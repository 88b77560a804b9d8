# Mirroring against erasure coding

## Problem

Disk bytes are the main cost, and stored calls must survive two lost machines. The first plan was Reed-Solomon 8+2 with
page-aligned pieces.

## Width

`build/stripe_benchmark` writes 120 stripes of 45 kB blocks. CPU covers encryption, parity, checksums, direct writes and
`fdatasync` for all chunks, without the network. It is the median of 3 runs on a shared AMD EPYC virtual machine, with
OpenSSL's AES-GCM. 150 calls per node is 60,000 calls on 400 nodes.

| Data + parity | Disk bytes per block byte | ns per byte, 150 calls per node | ns per byte, 25 calls per node |
|---|---|---|---|
| 1+1 (2 copies, survives one loss) | 2.001 | 0.91 | 1.47 |
| 1+2 (3 copies) | 3.001 | 1.14 | 1.20 |
| 4+2 | 1.501 | 0.80 | 1.36 |
| 8+2 | 1.250 | 0.98 | 1.71 |
| 10+2 | 1.201 | 1.08 | 2.22 |
| 18+2 | 1.112 | 1.22 | 3.53 |
| 30+2 | 1.067 | 1.50 | 5.25 |

Mirroring saves no CPU at full load, because it writes more bytes. What grows with the width is the number of synced
writes, at 140 to 170 µs each.

The first choice was the widest stripe that leaves a spare failure domain, up to 18+2. Against 8+2, that saves 11% of the disk
for 0.24 ns per block byte, or 7 ns per observation at the measured 28 block bytes per observation. 30+2 would save
another 4%, but a repair or degraded read would need 30 disks. Mirroring is the same code with one data chunk.

## Wide segments

[Local parity groups](local-parity-groups.md) have since replaced these.

Release 0.3.0 stopped at 18+2. 60+3 takes 5.5% less disk, which is 88 TB of 1.6 PB, and survives a third failure. The third
parity row, 4^i, continues the RAID 6 matrix, so old segments need no second code. A test reconstructs all 39,711 combinations of
three losses.

| `stripe_benchmark`, median of 3, at a load average of 100 | 18+2 | 30+2 | 36+3 | 60+3 |
|---|--:|--:|--:|--:|
| Disk bytes per block byte, with tags, headers and padding | 1.1116 | 1.0672 | 1.0839 | 1.0507 |
| The same with 25 calls per stripe instead of 150 | 1.1117 | 1.0680 | 1.0851 | 1.0513 |
| CPU per stripe of 150 calls, without the network | 8.3 ms | 9.6 ms | 12.4 ms | 20.0 ms |
| The same with 25 calls | 5.2 ms | 5.8 ms | 6.6 ms | 10.0 ms |

`width_simulation` writes three minutes of 150 calls from one of 100 nodes. Its links have no bandwidth limit.

| | 18+2 | 60+3 |
|---|--:|--:|
| Requests per stripe | 20 | 63 |
| Median stripe, if a disk operation takes 2 ms in the median and 100 ms at the 99th percentile | 33 ms | 72 ms |
| Slowest of 36 stripes, which is one draw | 501 ms | 335 ms |
| Reads for one call: healthy; with a dead holder | 39; 77 | 53; 115 |
| Their time with 0.1 ms per disk operation | 1.4; 1.8 ms | 1.5; 1.6 ms |
| Their time with 8 ms | 33; 49 ms | 25; 33 ms |
| Rebuild rate of one node | 1.76 MB/s | 0.54 MB/s |

So the price is repair time, 3.3 times as long, and CPU: 49 ns per observation at 150 calls per encoder, but 120 ns at 25. The third parity
chunk outweighs the repair time: by calculation, the mean time to a loss among 400 disks rises from 6e5 to 2e8 years.

| Question | Options | Choice |
|---|---|---|
| Widths between 18+2 and 28+3 | Up to 30+2, which saves up to 4% in sites of 22 to 47 domains | None. They are three times less durable than 18+2 |
| Small stripes | Always wide; wide from 1 MiB | The second. The CPU is per piece and the gain is per byte, and a block would span more than three holders |
| A failed stripe | Retry wide; retry with 18+2 | The second. With 10 of 400 nodes dead and undetected, a new segment includes one with a probability of 82% against 40% |
| Unequal disks | The widest; the width with the most capacity | The second. With 22 large and 48 small disks, 60+3 would leave most of the large ones empty |

Two steps were slow only at this width. A degraded read inverted a matrix of all data chunks, and now solves at most three equations.
Parity took half of the encoding time when it read 60 pieces at once. Reading them in turn lowered the encoding from 0.61 and 0.49 to
0.49 and 0.40 ns per byte in two noisy pairs of runs, after the first table was measured.

In a local cluster of 40 nodes with 1,800 calls for 35 s, 95% of the chunk bytes were in 36+3 segments, for 1.096 disk bytes per block byte.
No stripe was retried, and with two nodes destroyed all 300 sampled calls were exact, with a fetch p99 of 89 ms. In a second run, other load
slowed the generator to a third of its rate. Most stripes then stayed under 1 MiB, and the figure was 1.109.

A node holds three times as many chunk files, 270,000 in 30 days by calculation, and an audit asks about as many. Neither was measured
at that size.

## Where the disk bytes go

The codec's benchmark gave blocks of 0.1373 bytes per wire byte, which predicts 0.168 with 9+2, but clusters measured 0.186. This is
every file of one such run, with 1,000 calls for 60 s, block format 1, seed 1701 and 3,372 MB of traffic.

| Part | MB | Per wire byte |
|---|--:|--:|
| Blocks at the benchmark's 0.1373 | 463.0 | 0.1373 |
| This seed's traffic, encoded in the same way | 10.0 | 0.0030 |
| The cluster's blocks beyond that. It has a fragment per leg, where the benchmark has one per call | 4.0 | 0.0012 |
| Late fragments; withheld packets; stripe retries | 0 | 0 |
| Parity | 106.0 | 0.0314 |
| Tags, piece headers and stripe padding | 0.3 | 0.0001 |
| The last page of each chunk, and file system blocks | 0.9 | 0.0003 |
| Index tables with the catalog, three replicas | 21.1 | 0.0062 |
| Index journals | 24.4 | 0.0072 |
| Total | 629.6 | 0.1867 |

The segments waste 0.2%, so there was nothing to remove from them. The difference had three other causes.

- The benchmark's seed is a favourable one. Four others give 0.1378 to 0.1415.
- The index tables were left out of the prediction. They take 2,320 bytes per call and replica, and a short run has short calls.
- The index journal is a log of about the last 80 s. It is 4% of a 60 s run, and nothing of 30 days.

The 400 machines were not measured again. Their call parameters give blocks of 0.1417, where the estimate of 0.156 assumed 0.1373. With the
cluster's 0.8% and 18+2 that is 0.159. Tables for their 594,000 calls add 0.004 and 80 s of journal 0.001, for 0.164. **The last 0.003 of the
measured 0.167 is unexplained.** That run destroyed a relay and an index node, so retried stripes, late fragments and a takeover are candidates.

## Padding

Direct I/O needs whole pages. The first column below is calculated from the same stripes.

| 25 calls per node | Each piece padded to a page | Last page written again |
|---|---|---|
| 8+2 | 1.274 | 1.251 |
| 18+2 | 1.165 | 1.112 |
| 30+2 | 1.165 | 1.068 |

So the writer keeps each chunk's partial page and sends it again before the next piece. Delaying the last block until
the next stripe would avoid padding too, but adds 5 s to its acknowledgement.

## A wrong guess

Opening the chunk file for every append looked free, but the first sync of an opened file also syncs its directory.
Keeping the file open lowered 8+2 at 25 calls from 3.11 (one run) to 1.71 ns per byte.

## Live result

12 nodes on one machine (9+2), 500 concurrent calls for 50 s, relay and gateway traffic, clocks up to 80 ms apart:

| Figure | Value |
|---|---|
| Wire bytes; block bytes; chunk files on the filesystem | 1,394 MB; 196.9 MB; 241.8 MB |
| Segment bytes per wire byte, without the index | 0.174 |
| Tags, headers, padding and filesystem overhead, with 50 s segments | 0.5% |
| Late fragments | 0 of 17,675 |
| Fetch p99 of 1,172 calls by 2 clients without traffic: healthy; one node paused; two nodes destroyed | 62 ms; 65 ms; 62 ms |
| Two empty disks repaired | Within 36 s |

In the simulator, a store node sends 4 appends and at most 2 audit requests per second at 100, 400 and 1,000 nodes.
A sniffer sends one request per slice to each store node that has one of its calls, so its connections do grow with the
cluster. That is the price of storing a payload once across nodes.
