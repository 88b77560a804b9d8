# Overload, checkpoints and the rings

## The problem

The capture thread read no ring while it serialized and compressed its state, and admission did not count that time. In release 0.4.0:

| Load on one node | Result |
|---|---|
| A proxy at 2,500 calls/s | Checkpoints stalled for 1.3 s, the ring held 1.2 s, and 74% of the calls had gaps. None was shed |
| 5,000 calls/s | No call was exact, and the process crashed |
| 2,000 unanswered INVITEs/s | A checkpoint exceeded the RPC limit of 256 MiB, and the process crashed after every restart |
| A relay with 10,000 calls and half-size rings | Every call had gaps. None was shed |

The manual also stated that the leg table follows `--memory-budget`. The engine never passed that limit to the tracker.

## Options

| Option | Verdict |
|---|---|
| Larger rings | 128 MiB made 2,500 calls/s exact, but only moves the limit, and locks that memory on every node |
| Incremental checkpoints | The real cure for the pause. It needs every table to track its changes, so it belongs to a pipelined engine. Not built |
| Drain the rings only during a checkpoint | Not enough by reasoning: admission averages over 5 s, and a ring holds 0.6 s at 5,000 calls/s |
| **Drain whenever a ring is half full** | Chosen. `RingDrain` already did this during recovery. It costs nothing while the rings are less full |
| Write `ring-spill` on the capture thread, as recovery did | Rejected: capture would wait for the disk. `SpillWriter` writes in the background, and ring space is released one move later, or at once above 75% |
| Send a checkpoint's pieces between later batches | Rejected: the mirror cannot replay those batches yet, and a restart would prefer its unreadable copy to the local log |

A checkpoint's duration is spread over the interval since the previous one. Counted in the 5 s window, it would shed calls for 5 s of every 30 on a
node that has capacity. A leg's size is the sum of its containers' sizes, not their capacities, because a replay from a checkpoint must shed the same calls.

A proxy without Record-Route sees no BYE, and kept each leg for 4 hours: 375,000 legs are 26 calls/s, and shedding starts at 80%. A short fixed timeout
would lose the parent of a `Replaces` after a hold, so the timeout falls only as the table fills.

## Results

One run each on 32 shared virtual CPUs, with all data in `/dev/shm`. The checker found no foreign packet or silent loss in any run.

| Run | Load average | Sampled calls: exact; not captured; other | Dropped packets | Largest checkpoint, MB | Peak heap, MiB |
|---|--:|---|--:|--:|--:|
| Proxy, 2,500 calls/s | 170 | 1,941; 59; 0 | 0 | 416 | 2,445 |
| Proxy, 5,000 calls/s, about twice its capacity | 60 | 651; 1,349; 0 | 0 | 811 | 3,979 |
| Proxy, 2,000 unanswered INVITEs/s for 180 s | 85 | 444; 556; 0 | 0 | 1,923 | 6,327 |
| Proxy, 500 calls/s, `--memory-budget 448MiB`: twice its leg table | 30 | 1,403; 1,597; 0 | 0 | 63 | 481 |
| The same with 96 MiB: over 10 times | 30 | 15; 2,985; 0 | 0 | 23 | 229 |
| Proxy at 10 times and a relay at 2 times `--max-concurrent-calls` | 150 | 310; 2,690; 0 | | | |
| Relays with 300 calls each, at 2 and 10 times `--max-observation-rate` | 70 | 271; 1,229; 0 | 0 | | 85 |
| Relay, 10,000 calls, half-size rings, up to 2.3 million observations/s | 28 | 443; 57; 0 | 0 | 117 | 2,925 |
| Proxy, 7,500 calls/s offered, on a starved machine | 160 | 26; 1,799; **175** | 992,938 | 878 | 6,514 |

The first two runs preceded the leg table's byte limit.

## What remains

**A shed call costs a proxy nearly as much as an admitted one,** because its bindings must keep its media out of other calls. The profile is flat. Once parsing
alone exceeds the capture thread, from an estimated 5,500 calls/s, shedding cannot help. In the last run the backlog grew to 60 s and then
overflowed, so calls had gaps or were sealed late. [Early refusal](early-refusal.md) has since removed that limit.

A checkpoint of a full leg table still stops the engine for 3 to 5 s. Legs that are already in the table can grow beyond its limit, up to the limits of one leg.

## Wrong guesses

- A sniffer that stopped publishing after 2 s without file descriptors looked like a stuck connection. 14 sniffers with that fault at every phase
  all recovered. It was the checkpoint's crash: see [bugs/mirror-session-crash](bugs/mirror-session-crash.md).
- Moving packets up to the present instant made the next process take the rings for new ones, when a simulated restart took no time.

## Small memory budgets

The simulation excused every gap on a node with a memory or disk budget. Without that exemption, 6 of 119 plans with such a budget failed, all with under 2 MiB of memory:
admission allows 16 calls beyond its estimate, and their packets exceeded the engine's limit. That limit now lies at least 4 MiB above the size at which admission stops.
