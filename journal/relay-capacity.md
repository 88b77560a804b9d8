# One relay's capacity

## Problem

In 0.4.0 a relay failed from 8,000 calls. A checkpoint stopped the engine for up to 2 s, the default budget admitted 12,500 calls, the default ring held under
three batches at 20,000, and a relay with over 1,250 calls and no captured gateway sent 1.07 bytes per wire byte.

`bench.scale.one_node` runs one node on generator threads, behind a model of the media ring. CPU time of the parts of a checkpoint with 10,000 calls and
88,000 streams, at a load average of 280 on 32 vCPUs, which about triples them:

| Part | MB | ms |
|---|--:|--:|
| Streams | 65 | 144 |
| Bindings, filters | 20 | 48 |
| Legs and relay sessions | 38 | 58 |
| Undecided packets, which take a pass over the whole slice | 1 | 156, at a tenth of the packet rate |

## Checkpoints

The rings are read every 100 ms, so the state need not be copied in no time: 120 ms meets the target.

| Option | Verdict |
|---|---|
| Save only changed entries | Not built. Every active stream changes every 20 ms, and the sweeper and attributor hold mutable references to the rest, so no table knows what changed |
| `fork`, and serialize in the child | Not built. Each huge page that the parent writes is split for good, and the engine would take an estimated 75 ms of page faults in its first batch. The child also inherits sockets and locks |
| A second engine that replays the log | Doubles the CPU time |
| **Copy on several threads, and encode in the background** | Chosen. `ArchiveWriter` divides large containers, so no `serialize` function and no byte of the format changes. The pass over the slice, the checksum and the compression use only immutable data |

Batches need a place while the checkpoint is encoded:

| Option | Verdict |
|---|---|
| Hold them in memory | The rings cannot be released, and a destroyed machine loses the whole wait |
| Start the new file with them, and append the checkpoint later | No byte is written twice, but recovery, the mirror's download and retention would all need two files |
| **Continue the old file, and repeat them in the new one** | Chosen. Each file stays self-contained. A file is unreadable until it has a later batch, so a torn one never hides the old one |

The repetition costs the encoding time's share of the log. A file now ends at eight times its checkpoint, where it was four: a relay with 2,000 calls or more
had a checkpoint in every slice. That doubles its replay after a restart, to 10 s of log.

## Rings and budgets

A packet stays in the ring for two to three batch intervals, so the default ring overflowed at 20,000 calls without any pause. The interval now shrinks to 20 ms.
Rings cannot grow while the hook runs, and sizing them from the machine would lock a gigabyte on idle nodes, so their defaults stay. The memory budget only limits, so it follows the machine.

**What failed:** pausing `RingDrain` once its backlog is small. In a model with the engine at 70% and moving at 35% of real time, the engine never returned to the rings,
with or without it: a move starts at half a ring, and the ring is half full again before that much is processed. Only moving on another thread would help.

## Sent bytes

A busy relay left the encoding to its gateways, which [spared its CPU](data-path.md#where-to-encode) but sent complete fragments if they were not captured. Keeping
that for calls with a captured gateway needed a third rank and special cases for late plans. The rule is gone, and a node's own fragments no longer count against its limit of 2 GiB.
A relay without the store role still sends each payload twice, to its mirror and to an encoder.
