# From a cut slice to the disks: what could be removed

## Problem

On 400 machines the sniffers take 35 of 42.4 cores. `fetch --wait` misses its 5 s, and one relay fails at 15,000 calls. On separate machines, a relay of 128 ms/s spends 37 on encoding (16 in the G.711 coder,
4 on restoring packed fragments, 3 on the block checksum) and 10 on log writes. A synced append costs its holder 350 to 450 µs.

Times are from a Zen 5 virtual machine with a load average of 50 to 700. **None of these changes has run on 400 machines.**

## Changes

| Change | Figure | Before | After |
|---|---|--:|--:|
| The checksum covers each record with a hash of its payload, which the matcher computes once per distinct payload | Encoding, ns per observation, both on one core at once | 304 | 257 |
| | Decoding | 242 | 253 |
| A stripe below 128 KiB goes to a second, narrow segment | Appends for one late fragment, 130 store nodes | 120 | 20 |
| A stripe has up to 64 MiB, where it had 16 | Share of a slice that a relay with 2,400 calls needs to write it, 18+2, one run each | 20% | 12% |
| A slice above 60 MiB is written to two segments at once | The same | 12% | 5% |
| The encoder waits for missing senders, not for missing fragments, and not if another node has fewer tracks | Slices of five simulated relays that were delayed by 0.9 s without a fault | 30 of 55 | 1 of 55 |
| Calls without RTP have 7 encoders on 400 machines, where they had 25 | Fragment requests per node and second on 160 simulated nodes, with 11 and 5 encoders | 6.20 | 5.91 |
| A fragment wakes once per plan, where it woke three times | Not measured alone. `Condition` took 1.5 ms/s on a gateway | | |

- **Late fragments probably caused most appends on 400 machines.** On time, 247 relays write about 6,000 pieces of 96 kB per second. But 447 fragments per second were late, and each group of them was a stripe of its own in the open 111+9 segment.
  That is up to 54,000 further appends per second, and the total of 68,000 requests leaves room for about 10,000. No counter divided them by method.
  The narrow segment costs up to 21 KiB more parity per such stripe, which is at most 0.5% of that run's disk bytes. Below 5 kB it saves bytes, because each piece has a header.
- **A stripe took 140 ms, mostly in waits.** Its requests and responses are deferred until the receiver's next poll. With 16 MiB at a time, 20% at 2,400 calls would be 100% at 12,000 with 18+2. That is not the only limit: in a profile with 10 store nodes, the first losses, from 14,300 calls, followed
  100 to 400 ms in which the log thread was busy, probably with a checkpoint or with removing a file from tmpfs. 20,000 calls were not run with these changes.
- **Nearly every slice of a loaded cluster had an encoder that waited until 4.4 s**, and every proxy and gateway waits for all its encoders. The cause was mainly the early media of a cancelled fork. These waits also let some late SIP join its call's block, which it now misses.

## What failed

| Attempt | Result |
|---|---|
| XXH3 in place of CRC-32C for each observation's payload | 374 → 368 ns. I had blamed the chain of dependent calls, but the cost was reading every copy again after it had left the cache |
| Not waiting for a call with under 4 KiB of media | 30 → 28 delayed slices. I had expected calls that end at a slice's start to be the cause |
| The Rice encoder in AVX-512 intrinsics, with codes joined in vectors (`bench/alternatives/avx512_rice_encoder`) | 95 → 77 ns per payload, with the same bytes. That is 1% of a sniffer for a second implementation. Stages over 4 to 16 payloads gave 67 to 85 ns |
| The log's AES-CTR with VAES | 0.31 → 0.26 ns per cold byte, where `memcpy` takes 0.19 |
| The speech model's three stages as separate loops, for the 16 registers of AVX2 | 5% less with AVX2 on this CPU. No CPU without AVX-512 was tried |
| Eight appends in one job, with all writes before the syncs | 348 → 284 µs each, on a saturated disk. With preallocation and asynchronous writes it was 187. Not built: it serializes the syncs, for an estimated 1 to 2 ms/s per node |

## Not built

| Option | Why not |
|---|---|
| A call's completion waits only for that call's fragments | No gain. An early seal also needs the ordinary coverage of every other sniffer that can have SIP, and each of those waits for all its encoders |
| Four relays forward their blocks to one writer | By calculation it saves 1.8 cores of appends and costs 0.5, but sent bytes rise from 0.63 to 0.73 per wire byte |
| 73+7 in place of 111+9 | A third fewer appends for 1.4% more disk |
| A relay assumes the rank of a peer that has always been below it | About 1,100 fewer requests per second. A wrong guess stores a call's payloads twice, for up to a minute |

## What stands in the way

- **`fetch --wait`.** A hang-up at the start of a slice waits 5 s for the slice's end and 2 s for its cut, so no change after the cut can reach 5 s. After the cut, 1.5 s go to planning and paced sending, and about 0.5 s to storing and publishing.
  Only [cutting every ended call early](early-seals-without-copies.md), with earlier coverage from all nodes with SIP, would do it, and that adds stripes.
- **One stalled node makes most of a large site send late**, by reading the code. A plan is complete only when every peer has answered or timed out, which is up to 3.8 s after the slice's end.
- **Encoding** is half G.711 arithmetic. Packing, restoring and encrypting each wait for memory, at 0.2 to 0.4 ns per byte.
- **The log** needs ten synced writes per second and node, at 400 to 700 µs each, for its bound of 250 ms.
