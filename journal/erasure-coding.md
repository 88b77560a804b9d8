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

The choice is the widest stripe that leaves a spare failure domain, up to 18+2. Against 8+2, that saves 11% of the disk
for 0.24 ns per block byte, or 7 ns per observation at the measured 28 block bytes per observation. 30+2 would save
another 4%, but a repair or degraded read would need 30 disks. Mirroring is the same code with one data chunk.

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
