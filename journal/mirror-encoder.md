# Encoding on the relay's mirror

This design lowered the bytes sent between nodes from 1.34 to 0.83 per wire byte, and saved no CPU time. The product took its
planner and packed fragments, and [encodes on the relay](data-path.md) instead. `bench/alternatives/mirror_encoder/mirror_encoder.patch`
has the rejected parts, steps 1 and 2, which do not build alone. Commit e275f62 has the whole patch.

## Problem

A payload crosses the network four times: from the relay and from the gateway, each to its mirror and to the call's encoder.
The targets are 0.70 bytes sent and 0.95 written per wire byte, and half the CPU time of 0.3.0.

## Design

The relay's mirror already receives every payload, so it encodes the relay's calls.

1. The cut copies no RTP payload. A fragment's records point into the log of its slice.
2. The mirror keeps unpublished batches in memory, up to 768 MiB, and reports that in each acknowledgement.
3. Once per slice, nodes that exchange a call's RTP ask each other for their rank: the number of peers, and then of tracks. All
   send to the mirror of the highest. Proxies ask the call's media nodes. Calls without RTP in the slice go to 1/16 of the store nodes.
4. A packed fragment has records of about 10 bytes. Each refers to the mirrored log, or to the packet with the same RTP header in
   another node's fragment. One GMAC with a random key covers the omitted payloads, so no input makes a collision likely.
5. If a payload is missing or the digest differs, the encoder requests the whole fragment, which still joins the call's block.
6. After any other failure, and towards nodes of 0.3.0, the sender uses the present path.

Logs and blocks stay self-contained, and a sender keeps its fragment until the stripe is synced. No durability bound changes.

## Measurements

One concurrent pair of clusters, each with 12 nodes and 2,000 calls (587,000 observations/s), for seconds 30 to 50, on a shared and
loaded machine. The patched build also has other changes since 0.3.0, so only the traffic is a clean comparison.

| | 0.3.0 | Patch |
|---|--:|--:|
| Bytes sent per wire byte | 1.34 | 0.83 |
| Bytes written per wire byte | 1.36 | 1.39 |
| Fragment bytes received by encoders in 50 s, MB | 3,250 | 338 |
| Fragments per block | 2.74 | 2.74 |
| Packed fragments; requested again | | 38,955; 0 |
| Process ns per observation | 1,546 | 1,597 |
| Of those, the event loop (cipher, TCP) | 662 | 509 |
| The capture thread | 434 | 458 |
| Compute threads (packing, restoring, encoding) | 334 | 497 |
| Busier relay: cores; peak MiB | 0.185; 735 | 0.168; 898 |
| Busiest node: cores; peak MiB | The same | 0.27; 966 |

I expected a gain of about 55 ns. The transport saved 150, and the new passes took as much: copies on compute threads 61 ns, packing
31, restoring 24, prefetching 24 and GMAC 19. Both sides now gather payloads from a log that has left the cache. Another 74 ns
cleared new pages, which a longer run may not show.

A second run, with 300 calls and a load average near 80 on 32 cores, had 530 of 530 calls exact and sealed within 45 s. It sent 2.21 and
wrote 2.71 bytes per wire byte, probably because slow mirrors were replaced and their logs copied again. It had no control run.

## What failed

The first version left the proxies' SIP with the encoder that the Call-ID selects. That gave 24% more blocks, and 1.4% more block
bytes in a run at 40% of the packet rate, so proxies now take part in step 3.

## Options that were not built

Figures are estimates, or from a separate prototype without faults.

| Option | Gain | Why not |
|---|---|---|
| The relay encodes | The same traffic, and no second gather | About 0.1 cores more on a relay with 2,000 calls, which has a limit of 0.29. It is the design to try for CPU |
| A digest per packet, and a gateway's log without payloads | About 0.24 sent and 0.49 written, which both targets need | A replay compares payloads, so a restart would depend on other nodes' logs |
| The mirror's copy only in memory | 0.56 written | A power loss with a destroyed machine would lose 10 s |
| One encryption, which the mirror does not undo | 12 ns | This mirror needs the plaintext |
| No local log while the mirror is healthy | 0.56 written | A restart would depend on the mirror |
