# Why fetches were slow on 400 machines

## Problem

The fetch p99 rose from 132 to 461 ms during the [second run](fleet-test.md#the-second-run). The candidates were longer calls,
reads that wait for a dead node, and work that grows with the cluster's age.

## Cause

The clients drew from the calls that were already sealed. I repeated that draw on the run's scenario and seed:

| Interval from, s | 60 | 90 | 120 | 150 | 180 | 210 | 240 | 270 | 300 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| p99 duration of the drawn calls, s | 21 | 43 | 65 | 89 | 109 | 129 | 139 | 147 | 145 |
| Measured fetch p99, ms | 132 | 173 | 202 | 235 | 260 | 282 | 380 | 313 | 461 |
| Line through the first five, ms | 137 | 168 | 200 | 234 | 263 | 292 | 307 | 318 | 315 |

Before any failure, the p99 was 106 ms plus 1.44 ms per second of call, with a correlation of 0.997. At 78 KB per second of
call, that slope is 430 Mbit/s. The rise was transfer time. Loopback had hidden that 14 MB need 112 ms even at 1 Gbit/s.
The excess in two of the last three intervals is not explained by size.

A local cluster of 12 nodes with each link limited to 430 Mbit/s (`tbf`, no added delay) reproduced it. One index node ran 0.2.0 and
one the changes 1 to 3 below. Each had three clients with a fixed set of calls, at a load average of 90 on 20 cores.

| p50, p99 in ms | 0.2.0 | Changed |
|---|--:|--:|
| No traffic | 52, 434 | 18, 112 |
| 1,500 calls | 67, 499 | 27, 138 |
| Also a store node and an index node paused | 104, 493 | 66, 230 |

The failures did not raise the old p99. In the last row, every quorum of the changed node includes the old node's saturated link.

## Options

For a dump of 198 s and 15.3 MB. Compression is the median of 15 interleaved runs of `bench/alternatives/dump_compression`.

| Coding | MB | Compression, ms of CPU |
|---|--:|--:|
| gzip by ISA-L | 3.59 | 20.9 |
| zstd -1 | 2.98 | 25.5 |
| **zstd -1 with 1,024 hash entries and matches from 7 bytes** | **2.87** | **16.4** |
| The same without Huffman coding | 3.86 | 12.8 |
| zstd with matches from the pcapng structure | 4.19 | 12.7 |

Decompression took 6.5 ms for zstd -1, and 12 ms with ISA-L or 24 ms with zlib for gzip. I expected known matches to be nearly
free, but coding them takes most of the time that remains. Frames of 512 KiB are compressed on other threads, so loopback is no slower.

Not built: sending the stored blocks, about 1.6 MB, for the command to decode. It would take most work off the server, but a block can
hold tracks that the manifest does not list, the codec would become a public format, and other HTTP clients would gain nothing.

## Changes

Medians of alternating runs of `callcap fetch` with that dump, from process start, at load averages of 70 to 170.

| | Change | Its own gain |
|---|---|---|
| 1 | `Content-Encoding: zstd` | Unlimited link: 91 to 91 ms. 1 Gbit/s: 183 to 122. 430 Mbit/s: 355 to 126. 200 Mbit/s: 820 to 374. The client's CPU fell from 37 to 31 ms, and **the server's rose from 43 to 60 ms** |
| 2 | No hedge while more holders are pending than the parity can replace, and reads in slice order | 430 Mbit/s: 108 to 103 ms. 200 Mbit/s: 374 to 182 ms, and 6.5 to 1.4 MB into the API node |
| 3 | A lookup uses the rows of its range read | 5.3 to 4.3 index round trips with the audit entry |
| 4 | A root's seal names the coverage to read, so its linked legs are read once | 4.3 to 4.0 |
| 5 | A client command declares no later commands, and copies its output less | 23.2 to 21.9 ms of client CPU for a median call |

Before change 2, a transfer of over 25 ms made every remaining read look slow, and each hedge read all other chunks through the
same link. Its first version counted any response as progress, so a holder that answered a long queue slowly was never hedged.

400 random calls in five formats had the same bytes from 0.2.0 and from this build. Their pcapng files took 1/4.8 of the bytes.

## Result

Both builds at once, with `python3 -m bench.system.latency --calls 600 --clients 25 --link-mbit 430`, on 20 cores at a load
average of 100. The seeds differ. Two other such pairs of runs ended with an unsealed call in both builds, at load averages over 400.

| p50, p99 in ms | 0.2.0 | Changed |
|---|--:|--:|
| HTTPS on a persistent connection | 62, 307 | 19, 111 |
| The same without a store node and an index node | 116, 460 | 40, 209 |
| `fetch` | 114, 438 | 74, 213 |
| `fetch` while an index node pauses | 226, 942 | 110, 498 |
| `fetch` of the longest call | 673, 825 | 128, 312 |

The changed build alone, with 1,000 calls, 50 clients, unlimited links and a load average of 28 to 55, had a p99 of 68 ms with
HTTPS, and 119 ms without the two nodes. With `fetch` it was 253 ms, and 192 to 349 ms across failures. At a load average of 200
to 550, these were 209 and 199 ms, and 2.4 to 4.3 s. One more run, at 150, ended with an unsealed call. Each generator thread needs
0.3 cores, so the generator was probably late in such runs.

The run on 400 machines was not repeated. A fifth of its slope gives 150 ms for a p99 call if the 106 ms stay. Part of those were
probably queueing behind the checker's uncompressed downloads, so the checker now requests zstd too.

## What remains

A fetch by a root's Call-ID waits for these in turn: the token, unless it is `admin.token`; the root's row; coverage; all rows;
then the audit entry with its sync, beside the segment's entry and the blocks. Rows must be read
[after coverage](index-coverage.md). Overlapping the token check would run lookups for clients that are not authenticated.

Compression is 36% of the server's CPU for a long call, decoding 21%, the merge 11% and the event loop 10%. Of a command's 45 million
instructions for a median call, the dynamic loader takes 11, and OpenSSL's initialization and handshake 18.
