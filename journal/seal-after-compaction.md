# Sealing after compaction, not before

## Problem

The first idea sealed a call while its packets were still in the mirrored capture log, compacted the log minutes
later, and served fetches from whichever form existed. Two latency goals make that difficult. A three-minute call is spread
over 1,800 log batches per node, against a 100 ms fetch. And when the relay is dead, its mirror would have to attribute
and index the log before answering, against 250 ms.

## Options

This was decided by arithmetic. Only the third option was built.

| Option | For | Against |
|---|---|---|
| Fetch from the log, compact later | Sealing needs only the mirror. Long fragments, few reads | Two read paths that must give identical bytes. A per-stream index in the log. Minutes of log at 40 MB/s per relay, read back once |
| Per-call buffers in memory on both log holders | Fast fetch | The mirror repeats all of the sniffer's work. Gigabytes of memory |
| Compact within seconds, seal afterwards | One read path. The log is write-only and short. Every sealed call survives two machines | Sealing depends on the store nodes. Short blocks: 720 reads for a one-hour call, and one index record per node and slice |

## Choice

A call cannot seal for 37 s after its end anyway, which leaves 23 s. With 5 s slices, the last packet's slice ends by 42 s, is
attributed by 44 s, stored by 47 s and published by 48 s, which leaves 7 s for a failover before the forced seal at 55 s.
With 10 s slices no failover would fit, and a 2,000-call relay would buffer about 640 MB instead of 440 MB.

720 reads at 10 ms each are 7 s on one hard disk, but a call's blocks lie on all data holders of its segments and are
read in parallel.
