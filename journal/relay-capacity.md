# One relay's capacity

## Problem

In 0.4.0 a relay failed from 8,000 calls. A checkpoint stopped the engine for up to 2 s. By calculation, the default budget admitted 12,500 calls, and the default ring held under
three batches at 20,000. A relay with over 1,250 calls and no captured gateway sent 1.07 bytes per wire byte.

`bench.scale.one_node` runs one node on generator threads, behind a model of the media ring. CPU time of the parts of a checkpoint with 10,000 calls and
88,000 streams, at a load average of 280 on 32 vCPUs:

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

A packet stays in the ring for two to three batch intervals, so by calculation the default ring overflows at 20,000 calls without any pause. The interval now shrinks to 20 ms.
Rings cannot grow while the hook runs, and sizing them from the machine would lock a gigabyte on idle nodes, so their defaults stay. The memory budget only limits, so it follows the machine.

**What failed:** pausing `RingDrain` once its backlog is small. In a model with the engine at 70% and moving at 35% of real time, the engine never returned to the rings,
with or without it: a move starts at half a ring, and the ring is half full again before that much is processed. Only moving on another thread would help.

## Sent bytes

A busy relay left the encoding to its gateways, which [spared its CPU](data-path.md#where-to-encode) but sent complete fragments if they were not captured. Keeping
that for calls with a captured gateway needed a third rank and special cases for late plans. The rule is gone, and a node's own fragments no longer count against its limit of 2 GiB.
A relay without the store role still sends each payload twice, to its mirror and to an encoder.

## Measurements

`bench.scale.one_node --seconds 100 --combined` at 2263a10a, on an idle machine with 32 vCPUs, with all data in `/dev/shm`. One run each:

| Calls | Result |
|--:|---|
| 10,000 | 1.78 million observations/s in 1.7 cores and 3,045 MiB. No drop or shed call, and 500 of 500 calls exact. Longest pause 101 ms, of which 100 are the interval. Snapshots of 119 MB took 58 ms. 0.52 bytes sent per wire byte |
| 15,000 | **Packets were dropped** from second 46. Not diagnosed. The default ring holds 390 ms at this rate |
| 20,000 | **The same** from second 29. Some calls with gaps also had a false `no_audio` finding |

Two runs with 400 and 700 calls, small rings and pauses of up to 7 s had drops but no false finding. In all these runs the model of the ring reported its drops only as lost signaling.

Earlier runs, one each, on 32 vCPUs at load averages of 50 to 230. In every run at the full packet rate, the node
got under 2 cores and shed calls.

| Run | Result |
|---|---|
| 10,000 calls with the store role, at niceness -5, seconds 20 to 30 | 8,700 calls and 1.5 million observations/s in 1.33 cores and 2.7 GiB. No drop or shed call, 0.49 bytes sent per wire byte, longest pause 191 ms |
| The same run from second 40 | Encoding fell behind, fragments went to other nodes and three mirrors were replaced: 1.4 to 1.6 bytes sent, 8 GiB, shed calls, and at last drops |
| CPU time of that run's snapshots | 24, 16 and 41 ms on three concurrent threads, of which two have helpers. The pauses were 74 to 136 ms |
| 10,000 calls at a tenth of the rate, before and after the snapshot | Checkpoint pauses of 777 and 1,069 ms; 762 and 301 ms. The load average differed, and legs were not yet packed |
| 20,000 calls at a twentieth of the rate | Of 3,000 sampled calls, 2,051 were exact and 949 shed. None had a gap |

The shorter interval, the checkpoint ratio, and the hash lookups of filters and track keys have no measurement of their own.

## What stands in the way

- **The default ring,** by reasoning. Batches wait for the mirror behind a checkpoint, and keep their ring space for up to 250 ms or until the ring is three quarters full. At 15,000
  calls that leaves 100 ms for any stall.
- **Work per call on the capture thread.** On the loaded machine, 20,000 calls at a fiftieth of the packet rate took 0.34 to 0.48 cores, in a flat profile: evaluating ranges 13%, `refresh_legs` 9%,
  peer updates 8%, planning the cut 8%. Shedding starts at 0.76. On the idle machine, the capture and cut threads together took 0.35 at 10,000 calls, so the stalls below probably come first.
- **Polls start from the event loop,** which took up to 100 ms of CPU time between two polls for the fragments of 20,000 calls. Planning a cut took up to 210 ms.
- **A late relay does more work.** It moves and spills packets on the capture thread, sends complete fragments, and copies its log to a new mirror.
- **One stripe is in flight at a time.** A slice of 20,000 calls has about 40, which must be synced within 2.5 s. [Larger and concurrent stripes](data-path-cpu.md) have since cut that time to a quarter.
