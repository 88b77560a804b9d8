# How an index replica stores a call

## Problem

A call is about 55 records that arrive in some 25 batches over its life, on each of three replicas. At an assumed
10 us per RocksDB insert, storing them one by one would cost 2.5 cores at 1,500 calls/s before any read or compaction,
and would leave them uncompressed for 30 days.

## Options

`index_write_path_benchmark` applies 90,000 synthetic calls at 1,500 calls/s to one replica, and reads each leg once when
it is sealed. CPU time includes RocksDB's background threads. Two runs on a busy shared machine:

| Design | CPU per call | Table bytes per call at the end |
|---|---|---|
| One RocksDB value per leg and batch, rewritten as one chunk at sealing (`bench/alternatives/index_write_path`) | 491 and 544 us | 4,241 |
| Own journal, rows in memory, one zstd chunk per leg at sealing | 311 and 320 us | 2,848 |

I chose the second. It costs memory (617 MB of rows at 1,500 calls/s per node) and restart time, because up to 170 s of
journal are replayed. The first design's extra bytes are garbage that a later compaction would remove. On a live cluster,
2,091 generated calls took 5.60 MB per replica: 2,680 bytes per call, above the 2 kB aimed for.

## What did not work as expected

- The profile was flat and dominated by cache misses: `memcmp` 11%, mostly in the buffer's B-tree, and the scan for due
  legs 5%. An inline key prefix and a flat hash table went in between the two runs above. No gain shows, but the
  machine's load average rose from about 30 to 60 in between, and the unchanged first design became 11% slower.
- A restart took 82 s at 1,500 calls/s and repaired 312,093 rows, because the replica refused writes while it replayed.
  It now takes them during the replay: 18 s and 2,240 rows at 375 calls/s. At 1,500 calls/s and a load average near 55,
  the same code had not caught up after 2 minutes. Repair then copied rows serially, and followed the change log for as
  long as it grew. Both are changed. The next run caught up in 145 s, at a load average near 70, so the gain is not
  established.
- Lookup p99 was 319 ms at 1,500 calls/s. One suspected cause is that replicas differ in their newest coverage after
  every slice, so a lookup wrote it back and waited behind the slice's records. A lookup now writes back only coverage
  inside its call's window. The next run had a p99 of 321 ms, so that was not the main cause, which is still unknown.
- Search keys are written with the row, 2 s after the seal, and the call had already left the list of unsealed legs. A
  test that searched every second found the call missing in between.

## Smaller chunks

The tables are about 3% of the disk. These are the mean sizes of 665 leg rows of the carrier mix, which have 4,236 bytes and 530 fields each:

| Encoding | Bytes |
|---|--:|
| zstd level 1, as in the product | 1,735 |
| Levels 3, 6 and 19 | 1,685, 1,639, 1,590 |
| Field numbers, text and numbers in separate streams, with differences and references to earlier values, then level 1 | 1,508 |

I expected a third from the last, which was only a script that counted bytes. It saves 13% of the chunks, or 0.4% of the disk, for a parse of every field, so
the format is unchanged. Times, keys and counts alone take 570 incompressible bytes. Only fewer records would save much.
