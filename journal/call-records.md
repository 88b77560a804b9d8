# Call records and rollups

## Problem

Statistics and an export need every call of 30 days, 3.9 billion at 1,500 calls/s. Building a manifest takes about 300 µs and several reads, so neither can start from the rows.
A call must also count once, although any replica or lookup can seal it, later records revise it, and its shard moves.

## Where a record lives

| Option | Result |
|---|---|
| The sealer increments counters | Not built. Two sealers or a retry count twice, and a crash between the seal and the increment loses the call |
| Rows of their own, keyed by time | Not built. Deletion, backup and expiry would each need a second path |
| In the root leg's seal, with tables that each replica derives | Chosen. The tables are a function of the row, so a replay or copy changes nothing |

## The cursor

| Option | Result |
|---|---|
| A position in each replica's change log | Not built. The cursor grows with the cluster, and changing replicas repeats or skips calls |
| The time of arrival on a replica | Not built. Successive reads use different quorums, so each can miss the replica that has the record in that range |
| Wait for the oldest unsealed leg | Not built. It adds a minute of delay, and a returning sniffer publishes calls that no replica knew |
| The writer's time, and a fence | Chosen. A reader can miss a record only if both replicas that it asked get it later. They notice that, and write it again |

Rewriting every record that arrives late would repeat all calls of a replica's downtime. A replica that was down has served no reads, so the fence repeats none. Fences are [in the journal](bugs/export-fence-lost-at-restart.md).

## Rollups

`call_records_benchmark`, with 100 peers and 400 nodes, on 32 cores that other work held at a load average of 100 to 400. CPU times are therefore high, and wall times more so.

| Version | CPU per call and replica | 30 days by node, CPU |
|---|--:|--:|
| Every record updates its 35 rollups, with a string for each status; calls in 64 shards | 358 µs | 3.8 s |
| Packed counts, a hash table in the scan, and calls in a node's 16 shards | 135 µs | 1.3 s |
| Rollups follow the feed once a minute, and a query adds the rest; six threads scan | 49 µs | 2.0 s, with twice the calls |

I had guessed 30 µs for the first version. Point reads and memtable inserts took it over the budget of 3%, and would have slowed the copy of a shard, whose records arrive in no order of time.
The threads gained nothing measurable on the overloaded machine. Formatting was half of an export's CPU, so a page is formatted on several threads, beside the audit write. With calls in all 64 shards, it then gave 29,500 calls/s.

The start of a range costs the most: up to 59 minutes and 23 hours of rollups precede its first whole day. The end is extended to midnight if it is the present, which saves as many.

## Prometheus

A recent interval of starts has the short, failed calls and lacks the answered ones, so it would raise false alerts. The gauges use rollups by the time of the end.
