# Derived payloads

## Problem

A block of format 1 stores equal payloads once. If a relay converts, repacketizes or encrypts them, a call takes
[1.8 to 3.9 times the space](carrier-mix.md), although each side is an exact function of the other.

## Results

Sizes of calls through rtpengine 10.5 relative to an unchanged one, from `recording_sizes`, with the G.711 model of format 1.
In the short calls of `tests/data/relay-modes`, the keys in the SDP are a large part of the excess. The converted calls
have one A-law source, whose noise takes fewer bits.

| Relay | Format 1, 30 s | Format 2, 30 s | Format 2, 0.9 s |
|---|---|---|---|
| Converts between A-law and µ-law | 1.80 | 0.93 | 1.03 |
| Repacketizes to 10 ms; to 30 ms | 2.00; 1.97 | 1.05; 1.02 | 1.05; 1.02 |
| Forwards SRTP | 2.00 | 1.01 | 1.09 |
| Bridges SRTP to RTP; and converts too | 2.97; 2.81 | 1.01; 0.93 | 1.04; 1.06 |
| Encrypts SRTP again | 3.91 | 1.02 | 1.11 |

Block bytes per wire byte on the carrier mix (1,200 calls, seed 7), with the same model. By mistake, that mix first played the
audio of the first mix, so both are given.

| Step | Carrier audio | Audio of the first mix |
|---|---|---|
| Format 1 | 0.1526 | 0.1632 |
| SRTP bridged to RTP, alone | -0.0184 | -0.0195 |
| Forwarded SRTP, alone | -0.0045 | -0.0043 |
| Conversion, alone | -0.0046 | -0.0050 |
| Repacketization, alone | -0.0032 | -0.0035 |
| All, including blocks with fewer or more streams than usual | **0.1201** | **0.1303** |

A live cluster of 12 nodes with 800 calls wrote 412 MB of segments where release 0.3.0 wrote 528 MB. That is the benchmark's
ratio, so the keys reached the encoders.

An SRTP block takes 300 to 400 µs more to encode, part of it because its audio now goes through the G.711 coder. Converted and
repacketized blocks take about as long as before, because checking a copy replaces coding it. A block whose streams have one
payload type and size, and no SRTP, skips the search.

## Choices

**Where the keys come from.** The first design passed them from the tracker through bindings to every fragment. That would
copy them into peer updates, checkpoints and a new fragment format. But all slices of a call go to one store node, which already
receives the SDP, so it keeps the keys in memory. The price is that a call's SRTP is stored as captured after its store node
changes, until its next SDP: a restart affects one call in 400 on 400 machines. A site that has a call's media but none of its SDP
has no keys either. The first design was not built. Since [media nodes encode](data-path.md), the encoder can change within a
call, so each sniffer also keeps the keys that it has captured, and sends them with every fragment.

**Alignment.** Relays rewrite RTP timestamps, so the content decides. Packet durations are multiples of 5 ms, which leaves about 70
candidate offsets, and the sign bits of 32 samples reject nearly all wrong ones. No search over every sample offset is needed.

**Direction.** Conversion merges codes, so only the output is a function of the input. In quiet audio both directions hold, and
the input is cheaper to store because it uses every code. The encoder derives the later stream, and also tries the earlier
one if that leaves over 10% stored.

**Headers.** Encryption needs the RTP header, and the packet columns need the ciphertext for UDP checksums. An encrypted group repeats
three header columns, about 25 bytes, so the packet coder knows nothing of derivation. The times of a derived stream are therefore not
predicted from its source, which is part of the remaining 1 to 5%.

## What failed

- Trying all 64 rollover counts cost 130 µs for each block whose keys authenticate nothing, as with the random SRTP of the first
  mix. The time since the call's first key now bounds the count, and the cost is within the noise.
- I expected derivation alone to take the second column from 0.1632 to 0.125. At 0.1303, a derived call already takes about the space
  of an unchanged one. The estimate assumed audio of 3.6 bits per sample, and this has 3.8.
