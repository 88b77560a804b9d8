# Moving each payload once

## Problem

In 0.3.0 a payload that a relay and a gateway both capture crosses the network four times, to two mirrors and twice to the encoder,
and is written four times. That is about 1.37 bytes sent and 1.40 written per wire byte. The targets are 0.70 and 0.95, with no
weaker durability bound, and with at most 0.29 cores on a relay with 2,000 calls.

## Design

1. **A node that has the payloads encodes the call.** [Storage](../docs/design/storage.md#the-encoder) has the rule. Its own fragment reaches
   the encoder without a copy. The other nodes send [packed fragments](../docs/formats/packed-fragment.md).
2. **The capture log is [compressed](../docs/formats/log-batch.md#compression)**, in the pass that used to copy a batch to its buffer.
3. **A checkpoint is a job of its own**, during which the slice's last batch is written and ring space is released.

Logs and blocks stay self-contained, and a sender keeps its complete fragment until the stripe is synced.

## Measurements

Each row is one pair of concurrent clusters with 12 nodes, for 20 s, as "before → after". The machine had a load average of 60 to 160 on
32 cores. The generator fell up to 28 s behind, and some mirrors were replaced, which copies a log again. So bytes are too high
by up to 0.15, and only large differences in CPU time mean anything.

| Change | Traffic | Sent | Written | Process ns per observation |
|---|---|---|---|---|
| 1 | 2,000 calls | 1.48 → 0.84 | 1.52 → 1.41 | 1,894 → 1,775 |
| 1 and 2 | 1,000 calls | 1.49 → 0.62 | 1.46 → 0.99 | 2,057 → 1,744 |
| 1 and 2 | 300 calls of the carrier mix | 1.36 → 0.66 | 1.41 → 1.11 | Unequal rates |
| Everything since 0.3.0 | 1,000 calls | 1.28 → 0.63 | 1.34 → 1.05 | 1,427 → 1,581, at a rate 18% lower |
| Everything since 0.3.0 | 2,000 calls on one relay | 1.36 → 0.68 | 1.39 → 1.11 | 1,510 → 1,558 |

Change 2 alone shrinks the log from 0.59 to 0.44 bytes per wire byte, which saves 0.15 sent and 0.30 written. The blocks of the fourth
pair's whole runs had the same size, 0.1434 per wire byte. In a profile of the last pair, the event loop saved 145 ns, packing and
restoring cost 50, and compressing 35. The rest of that pair's difference is in the engine and the codec.

**The target for writes is missed.** Two logs of 0.44 and segments of 0.175 leave no room for it.

## Where to encode

A relay with 2,000 G.711 calls and no captured gateway, beside 0.3.0:

| Encoder | Relay's cores | Relay's peak MiB | Sent |
|---|---|---|---|
| Selected by the Call-ID, as in 0.3.0 | 0.236 | 987 | 1.22 |
| The relay | 0.408 | 1,180 | 0.84, of which 0.19 for a replaced mirror |

So a relay encodes only below 1,250 calls. Above that its gateways encode, which left the relay at 0.164 cores and 988 MiB against 0.161 and 913
in the last pair above. Without a captured gateway it sends complete fragments, as before, and is 10 to 14% above 0.3.0 with
all changes since: 0.297 and 0.237 cores against 0.269 and 0.208, and 939 and 929 MiB against 888. It then sends 1.07 bytes per wire byte, and up to 1.34 if its mirror is replaced. [Its mirror](mirror-encoder.md) would avoid that traffic,
but needs a second copy of the log in memory, and both sides gather payloads from a log that has left the cache.

## Compressing the log

Bits per G.711 sample of generated speech, with each packet coded alone. Times are per packet of the first mix, on a loaded machine, where a copy takes 7 ns.

| Coder | Bits | Encoding; decoding, ns |
|---|---|---|
| **Omit the constant bit planes of 32 samples** | 5.64 | 34; 29 |
| The same on samples or their differences, whichever is narrower | 5.40 | Not built. It needs the G.711 law |
| Rice codes with one parameter per packet, from the largest value | 5.04 | 86; 110 |
| Rice codes with the best parameter per 32 samples | 4.84 | Not built |

That Rice coder, a variant of which was [adopted later](log-cost.md), saves 8 bytes per packet, or an estimated 0.05 written per wire
byte, for about 20 ns more per observation. That would not reach the target either.

## What failed

- SRTP keys stayed with the store node that had received the SDP, which is no longer the encoder of later slices. Senders now attach them.
- A busy relay cuts a slice after its peers have asked for its rank, and answers from its previous slice. The SIP of new calls then went to another
  encoder, which gave 9% more blocks. Such an answer now counts unknown calls as the relay's.
- A third of the compressor's time was in `std::ranges::copy`, which copied byte by byte.
- A relay with 2,000 calls copied its log to a second mirror in three runs at a load average of 33 to 59, and 0.3.0 beside it did not. The one log that
  was read named a slow mirror. In a fourth run, at 20, it kept its mirror, and its 22 MiB checkpoint took 70 to 83 ms to arrive and delayed up to two batches as much.
  Three deliveries over 120 ms make a mirror slow, so one checkpoint can do it. Checkpoints are now [compressed](slow-mirrors.md#checkpoints).
- Change 3 is unproven. It should free 200 ms of the 550 ms that the default media ring holds at 10,000 calls. In two runs at a load average of 60, the
  generator reached 1.3 M and 1.6 M of 2 M observations/s, in bursts. The relay dropped 0.46 M and 2.3 M packets, and shed 0 and 1,365 calls.

## Not built

| Option | Estimated gain in writes | Why not |
|---|---|---|
| A gateway's mirror gets digests in place of the payloads that the relay has | 0.18, which would meet the target | A takeover would depend on another node's blocks, and a replay compares payloads |
| The mirror's copy only in memory, or no local log while the mirror is healthy | 0.44 | A power loss with a destroyed machine would lose 10 s |
