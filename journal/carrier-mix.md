# The carrier mix, and what the block codec should do with it

## Problem

The first mix has no relay that changes a payload, and random bytes for SRTP and G.729. It hides the largest waste of disk.

## The generator

Real codecs take too long to run for each call, and a packet must be a function of its index. So the generator makes 240 clips when it
starts, in about 12 CPU seconds, and each stream plays one with its own offset and gain. Levels follow a low-discrepancy sequence, because
6 dB of noise are worth a bit per sample and random levels would bias so few clips.

rtpengine's conversion is "the nearest amplitude, ties away from zero, and a positive zero". That rule reproduces every packet of the
recordings in `tests/data/relay-modes`. Its output timestamps can differ from those of the same samples at its input.

## Measurements of block format 1

`block_benchmark` gives 0.1373 block bytes per wire byte on the first mix, and 0.1632 on the carrier mix (1,200 calls, seed 7).
`recording_sizes` gives these ratios to an unchanged call, for calls of 30 s through rtpengine 10.5:

| Relay | Size |
|---|---|
| Converts between A-law and µ-law | 1.80 |
| Repacketizes to 10 ms; to 30 ms | 2.00; 1.97 |
| Forwards SRTP | 2.00 |
| Bridges SRTP to RTP; and converts too | 2.97; 2.81 |
| Encrypts SRTP again | 3.91 |

[Format 2](derived-payloads.md) derives these copies.
