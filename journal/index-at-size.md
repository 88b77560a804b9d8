# The index at a node's full size

## Problem

A node's share of 30 days is 920 million calls, or 2.6 TB at the measured 2,825 bytes per call. The largest store that fits
in 30 GB with its compactions is 7.2 million calls; a prefill of 8.5 million passed that limit. Latency at that size says
little, so I counted reads.

## Open tables

`max_open_files` was 512, and a full node has about 7,000 tables. A scratch program read 300 random rows of the 207-table
store, emptying the block cache before each. A limit of 16 gives about the share of open tables that a full node had.

| `max_open_files` | Reads per row | Bytes per row |
|---|---|---|
| 16 | 11.2 | 275,000 |
| Unlimited | 4.9 | 70,000 |

The extra bytes are a table's index and filter partitions, so they grow with the table, which is four times larger at full
size. All tables now stay open. With 16 KiB partitions, the 207 tables pin 0.43 MB of the cache and their readers take 0.41 MB.

## Search

A number search seeks once per hour and level: 2,843 reads with an empty cache. At full size that would take about a second,
so six threads now divide the hours. The largest CPU cost of a prefix search is the scan of unsealed legs, which is unchanged
and does not grow with the store.

## Runs

All three started from hard links to one prefill, on 20 shared cores.

| Search | Nice, load average | Lookup p50, p99 | Number search | Prefix search | Restart; after 60 s | Longest seal delay | Rows copied per s |
|---|---|---|---|---|---|---|---|
| Serial | 0, about 140 | 10.9, 147 ms | 406, 1,011 ms | 852, 1,364 ms | 33.6 s; stopped | 71.8 s | |
| Serial | -8, about 270 | 7.5, 85 ms | 236, 518 ms | 340, 724 ms | 9.2 s; 26.7 s | 54.3 s | 11,220 |
| Parallel | -12, about 110 | 5.9, 52 ms | 110, 239 ms | 264, 672 ms | 10.4 s; 21.4 s | 53.5 s | 17,041 |

The load differs, so only part of the gain in the last row is the parallel search. Its slowest number search took 1.2 s.
The lookup's p99 follows the competition for CPU, at 3.6 to 4.6 reads in every run, and missed its target of 50 ms in all three.

## Extrapolation

Full size has five levels instead of three, and each adds a filter read: 7 reads per row, 16 for a call's 2.3 legs, and
2,843 + 2 x 720 for a number search. I assumed 0.25 ms per read, added that time to the measured lookup, and scaled the
search's p99 with its median. Memory is scaled by 128. The virtual disk's host may have cached what the guest evicted.

## The lookup's tail was a write

In a later run on a new prefill of the same size, the slow lookups came once per second, at the publishers' tick, and no read was
slow. Each lookup ended with a journal sync. The prefill's seals only resembled a sealer's, so every lookup replaced one and waited
behind the publisher's batch. The lookup of a real sealed call writes nothing, which a test now checks, and the prefill now gets its
seals from the product's code. The earlier figures include that write.

Two rounds of 30 s each in one process, at a load average of 20 to 27 and the normal priority:

| Cold lookup, ms | p50 | p99 |
|---|--:|--:|
| As before | 4.5, 4.8 | 31, 25 |
| With [one round trip less](download-size.md#changes) | 5.0, 5.2 | 42, 31 |
| Also without the write | 3.6, 4.0 | 15, 22 |

The last row skipped the write on the old prefill. The corrected prefill ran only with 100,000 calls, where none of 923 lookups and
searches wrote. So the target is met through lower load and a correct benchmark. A round trip on loopback is too short to show.
