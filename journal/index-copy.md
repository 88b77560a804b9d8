# Copying the index to an empty disk

## Problem

A node's 30 days are 920 million calls. Release 0.4.0 copied about 5,600 calls/s, so 45 hours, and the target is 2 hours, or 128,000 calls/s. Both peers sent every row. Each row was looked up three times,
decompressed, journaled, buffered and compressed again. The copy outran the flush, and filled the write buffer up to the limit at which live writes are refused. The [new chunk format](index-bytes.md) would have added three
decodings or encodings to each row.

## Options

| Design | Why not |
|---|---|
| Tables for each shard and day, copied as files | A search would read 15 shards' tables for each hour instead of one, and every key would have to migrate |
| A checkpoint of one peer's database | From 4 nodes on, no peer has all of a node's shards |
| Ingest sorted files of a shard's raw keys | Live writes cover the same key range, so the files would enter level 0. Search keys would be on the disk for hours without their rows, and a tombstone finds them only through the row |
| **Pages of chunks in key order, each stored atomically with the keys derived from it** | Chosen. It adds no state that a crash or deletion can meet |

Only the last was built.

The comparison of a new shard asks for contents once a page is mostly missing. The peer omits those of rows with a marker, which take the old path, as do rows of which the replica already has a value. That rule
keeps a tombstone in force against a peer that lacks it. A copy writes only between maintenance steps, so live rows go first. The tables are synced before a shard's comparison counts as complete.

## Measurements

`index_benchmark --phases copy`, with three replicas in one process. Its calls have 2.3 rows. The machine's load average was 100 to 210, so the CPU times count, and the elapsed times do not.
Each row is one run.

| | Calls | CPU per call, all nodes | Rows copied per row | Most bytes buffered |
|---|--:|--:|--:|--:|
| Before, with zstd chunks | 100,000 | 460 us, without most of the flush | 1.76 | 703 MB |
| Chunks, each decoded in full | 200,000 | 470 us | 1.00 | 3 MB |
| Only their seals decoded | 100,000 | 350 and 380 us | 1.00 | 2 to 3 MB |

The elapsed times for 100,000 calls were 27 s before, and 31 and 42 s after, so no gain in speed has been shown yet. The CPU times include the idle cluster and 20 live calls/s. In the profile of the copy alone, decoding and deriving fell from 196 to 29 us per call once a chunk's header had its last minute and its number of seals.

I first gave each shard a fixed source among its peers. The peers then compared the shards in different orders, and a move between sites no longer finished in the two minutes that a test allows.
Now a peer leaves a shard only while another is sending its chunks. My first version also never finished over a link of 600 ms: the round ended between the two requests for a shard's first page, before the log position was set.

## What stands in the way of 2 hours

| Profile of the copy, 238 us per call | us | Threads |
|---|--:|---|
| Compaction and flush | 116 | 4 |
| Listings, the peers' checks of the new replica's change log, and rollups | 52 | One per peer |
| Decoding seals, deriving keys | 29 | Up to 8 |
| Writing 13 keys to the memtable | 25 | 1 |
| Network and event loops | 16 | One per node |

The single writer and the compaction each allow about 35,000 calls/s, which is 7 hours. That is calculated, not measured, and compaction costs more with five levels than with the two of this test.
The cause is that a shard's rows are in the order of their hashes, and 12 of a call's 13 keys in the order of time, so a copy inserts them at random. Two hours need those keys
to be copied in their own order, and so a way to erase them without their row.
