# CPU of the index, and the fixed cost of a node

## Problem

Index nodes took a quarter of all process time in `bench.system --calls 2000`. The aim for the index role was 60 ns per
observation, or 11 ms/s on each of three replicas. **It was missed: 170 ns became 136 ns.**

## Method

The benchmark's 12 nodes and 2,000 calls with 1/50 of the RTP packets, which gives the index the same records. CPU time and
wakeups are read per thread from `/proc`, for 30 s after 80 s. The index role is an index node minus a store node, and
nanoseconds assume the 573,000 observations/s of the full packet rate. Old and new builds ran at the same time on 20 saturated
vCPUs of an AMD EPYC virtual machine. Equal builds differed by 12% between times.

| ms/s; wakeups/s | Idle, before | Idle, after | 2,000 calls, before | 2,000 calls, after |
|---|--:|--:|--:|--:|
| Index and store node | 3.5; 39 | 2.1; 23 | 38.7; 157 | 31.9; 111 |
| Store node | 1.2; 14 | 0.9; 9 | 6.2; 45 | 5.9; 42 |
| Relay | 3.8; 46 | 3.8; 46 | 44.2; 157 | 41.7; 153 |
| etcd | 8.7; 170 | 7.7; 172 | 6.6; 164 | 8.9; 199 |

An idle relay's wakeups are 22 of the event loop, 12 of the capture thread and 12 of log writers, nearly all for the 100 ms log
and mirror cycle. Registration and disk space checks add 0.9 wakeups and 0.2 ms/s, and renewing the etcd watch 0.1 ms/s. Clock
probes are 0.5 requests/s. None of these three was changed.

## Changes

| Change | Gain |
|---|---|
| The sealer bounds a call's end from its own copy of the root row, and waits for its own copy of the coverage. Before, it read and evaluated each call with a quorum after 37 s, every 30 s after that, and twice after its end. With it: coverage merged into the cache, publishers on a common tick, a hash index of buffered legs, and workers woken last-in first-out | 15% of the role, in one pair |
| Maintenance and repair once per slice on common ticks; batches applied without copies, with prefetches | About 5% more, from two pairs at different times |
| An idle loop sleeps until deferred input arrives | A store node's loop: 10.9 to 5.9 wakeups/s, 0.85 to 0.57 ms/s |

The parts of a row were not measured alone. I expected repeated reads to be half of the cost. They were about a fifth, and the
local check costs a quarter of what it saves.

## What is left

The profile of an index node is flat and consists of cache misses:

| Work | Share, % |
|---|--:|
| Event loop, with the store and mirror roles: system calls, TLS and protobuf | 27 |
| Storing sealed rows: sorting, zstd and the memtable | 13 |
| Journal and write buffer | 11 |
| Manifests, once per call | 10 |
| Block encoding and mirror writes | 10 |
| Reading rows | 5 |
| The sealer's local check | 5 |
| Repair | 2 |

Another factor of two needs fewer than 6 kB of records per call, or a format in which only one replica sorts and compresses a
row. Answering reads with digests would save an estimated 7%, and was not built. These runs were too short for RocksDB
compactions to count.

A heartbeat of 1 s halves an idle etcd's CPU time (8.9 to 4.7 ms/s). It was not adopted, because it delays the start by 3 s and
would improve only the benchmark: a fleet divides etcd's cost among hundreds of nodes.
