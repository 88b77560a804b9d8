# CPU of storing a row

## Problem

The [range coder](index-bytes.md) and its verifying decode were 28% of an index node's CPU, and half of it when a site returned. The index is 2% of the disk, but bytes per wire byte were not to rise.

## Method

Local clusters gave the rows of the carrier mix (three seeds) and of the real software of `tests/carrier` (two seeds). A scratch program replayed 2,268 recorded calls under new keys through one `RowStore`, at 460 calls/s, which is a
fleet's rate per replica. It followed the replica's ticks, read each row twice before its seal, checked the change log for two peers, and counted RocksDB's threads. Builds ran at the same time on a saturated machine, where equal work differed by up to 7%,
and took about twice its idle time. Each figure is one run.

## Options for the coder

| Per chunk of 4,586 bytes | Bytes | Encode, us | Decode, us |
|---|--:|--:|--:|
| zstd level 1 | 1,775 | 32 | 12 |
| Range coder | 708 | 160 | 124 |
| **Field code** | **696** | **66** | **45** |

- zstd would take the index from 0.0028 to about 0.006 bytes per wire byte, as in 0.4.0.
- Coding a row only once it is cold defers the CPU, and adds a rewrite. It was not built.
- Coding on one replica would save two of three encodings, about 60 us per call and replica, since the others must still verify. They would have to wait for that replica, and code anyway if its row differs. It was not built.

The field code keeps the idea of a reference container and predictors, and replaces about ten adaptive binary decisions per field with one rANS symbol of static frequencies. A container that equals an earlier one is one symbol.
The schema is frozen in the model, so the encoder consults no descriptor.

I expected static frequencies to cost 15% in size. They gain, because a symbol joins the predictor and the width, so the encoder knows the exact cost of each choice. Fitted on the generator alone, the code takes 5% more than the range coder on real
software. The stored model also has one seed of that. On seeds outside the fit, `index_bytes` gives 1,735 bytes per call against 1,755 for the carrier mix at 1/50 of its packets, and 1,611 against 1,665 for real software.

I also expected 20 ns per symbol, and got 50. Inlining each context's most frequent range and avoiding stalled stores gained about a fifth. The rest is flat: 850,000 instructions to code and verify 5,300 bytes.

## Changes

| Change | us per call and replica, in its part |
|---|---|
| Field code | Flush: 554 to 315. All storage: 903 to 675 |
| Flushes of 512 rows in place of 128, inserted in key order | Flush: about 310 to 290, which is near the noise |
| The tables are searched once for a buffered row | Reads and call records: 88 to 76 |
| Record headers by words; only the needed part of a seal is parsed | Call records: 41 to 24. Flush: 255 to 237. Write: 131 to 117 |

Together the last three took all storage from 657 to 601 us in one pair. These failed:

- RocksDB's insertion hints saved about 10 us more, and corrupted the memtable: version 7.8 shares a hint between keys and range deletions. Debian's build has assertions, so three unit tests aborted.
- Flushing rows in key order, and zstd level 1 for the last table level, changed nothing measurable.

## Repair and restart

One replica missed 65 s of those calls, and another restarted with 497 MB of journal. The figures are CPU seconds.

| | Range coder | Field code | With the two changes below |
|---|--:|--:|--:|
| Copy of 81,000 rows, both sides | 13.3 | 9.0 | 9.3 |
| Flush of the copied and live rows | 18.8 | 9.4 | 4.7 |
| The peer's check of the new chunks | 4.0 | 2.5 | 2.2 |
| Replay | 8.2 | 8.0 | 8.6 |
| First flush after it | 32.7 | 17.9 | 12.1 |

A peer now sends chunks, which took its share of the copy and check from 5.1 to 1.3 s, and their bytes from 415 to 204 MB. The receiver decodes each once, and stores it unchanged. That decode stays, as in a [shard's copy](index-copy.md): it
verifies the chunk, and gives the search keys and the records for the journal, on which the proof of a latest disk relies. After a restart, a chunk whose digest is that of the replayed values is not decoded.

## What stands in the way of 3 cores

3 cores are 550 us per call and replica for the whole node. Storage alone takes 550 to 600 us on the saturated machine:

| Work | us |
|---|--:|
| Coding and verifying | 160 |
| The rest of a flush, half of it in the memtable | 120 |
| Journal, write buffer and table of unsealed legs, for 55 records | 140 |
| Call records and rollups | 60 |
| RocksDB's flushes and compactions | 50 |
| Reads; repair | 35; 20 |

No item is large, and all grow with the 7 kB of records that a call publishes. Compaction was measured with 135 MB of tables. With 30 days and five levels it will be several times that, and the runs on 400 machines ended before it began.
