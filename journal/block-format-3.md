# Block format 3

## Problem

The targets are 0.125 disk bytes per wire byte on the carrier mix, 0.148 on the first mix and 0.133 on the dialer's, with index and 111+9 stripes, and with no more CPU time.
Format 2 gave about 0.132 and 0.156. These are its blocks from live clusters, in percent. The machine was overloaded, so the fragments were grouped again by call and slice.

| Part | First | Carrier | Dialer | Public captures |
|---|--:|--:|--:|--:|
| G.711 noise; speech | 36.3; 33.7 | 32.8; 49.9 | 34.5; 44.0 | 20.7; 36.4 |
| Other payloads | 23.1 | 8.4 | 10.7 | 22.1 |
| Times | 3.9 | 5.0 | 5.3 | 2.1 |
| Metadata; RTCP; signaling | 0.8; 0.4; 0.8 | 1.0; 0.5; 0.9 | 1.3; 0.5; 2.1 | 0.9; 0.2; 16.6 |
| IP IDs; other columns and framing | 0.6; 0.4 | 0.8; 0.7 | 0.8; 0.9 | 0.3; 0.6 |

Parity adds 8.1%, and the index 2 to 6%.

## Changes

The constants are fitted on the Italian and Russian voices. All figures are from other voices, though I looked at them when choosing between designs. "Public" is the G.711 of the public captures,
which no fit has used. Times are ns per 160 samples on a busy Zen 5, with both versions alternating.

| Change | First | Carrier | Public | Encoding time |
|---|--:|--:|--:|---|
| Noise: a stored filter of order 16 per run of lanes, or none for white noise. Of the noise bytes | -0.25% | -3.8% | -5.1% | First 143 to 124; carrier 149 to 165 |
| Speech: order 10, two recent taps, leaking pitch weights. Of the speech bytes | -2.1% | -2.0% | -1.9% | 285 to 334 |
| Text: fitted entropy tables and more strings. Of the block | -0.3% | -0.35% | -0.6% | Tables alone: 10 to 5 µs per block without SIP, 23 to 10 with it |
| Columns in the rANS seeds, which held uncompressed samples. Of the block | -0.1% | -0.1% | -0.1% | Not measured separately |
| **All, of the block** | **-1.1%** | **-2.7%** | **-2.5%** | See below |

The dialer mix fell by 2.7%, and the recordings of real software by 1.9%. In three alternating runs, encoding took -4 to +1 ns per observation more on the first mix, +7 to +14 on the carrier mix and +11 to +14 on the dialer's.
That is up to 1% of the system's CPU time, so **the step is not free there**. Decoding takes up to 9% longer. Order 8 for speech would return about half, and lose 0.2% of the block.

The dictionaries are part of the program, and hold only protocol syntax. One that is trained on a site's traffic saves more, but would need distribution, a lifetime beyond its blocks' and a filter for numbers.
Training on the generator saved 11 to 18% more of its own text, and nothing on the public captures, so the strings are written by hand.

### Noise

Ideal code lengths, relative to format 2.

| Model | First | Carrier | Public |
|---|--:|--:|--:|
| Adaptive lattice of order 8 for all noise, which a higher `kMaxResonantRatio` approaches; of order 16 | +0.4%; +0.6% | -2.3%; -3.0% | -0.7%; -2.6% |
| Stored filter of order 8; 12; 32 | 0; +0.1%; +0.1% | -2.7%; -3.5%; -4.0% | -3.2%; -5.4%; -7.0% |
| Order 16 | +0.1% | -3.7% | -6.0% |
| The same per lane; from a third of the samples | +0.2%; +0.1% | -3.2%; -3.6% | -5.0%; -5.9% |
| The same, followed by a lattice of order 2 | +0.1% | -3.8% | -6.1% |

A stored filter needs one multiplication per order, where a lattice needs four, and has no misadjustment. Moving the threshold between noise and speech still gained at most 0.05%.

### Speech

| Added to the model of format 2 | First | Carrier |
|---|--:|--:|
| Order 12; 16 | -0.9%; -1.2% | -1.0%; -1.3% |
| A second, slower lattice, mixed | -0.9% | -0.9% |
| A stored filter of order 16 before the lattice | -0.8% | -1.1% |
| Least mean squares on the last 1; 2; 8 residuals | -1.5%; -1.6%; -1.7% | -1.3%; -1.4%; -1.8% |
| A second pitch lag; 128 lags; five pitch taps; a lattice weighted by the scale | 0 to -0.1% | +0.1 to -0.2% |
| 8 residuals, with the lattice adapting at every second sample | -0.7% | -0.8% |
| **2 residuals, order 10, three energies from the forward error, leaking weights** | **-2.2%** | **-2.1%** |
| The same with an adaptive weight of the two scales, not built | -2.4% | -2.4% |

Wrong guess: I expected the second stage to gain from its length. One tap with a large step gives most of it, at three operations.

## Result

`python3 -m bench.system.mixes --calls 300 --seconds 180 --sample 100 --combined --fleet-disk`, once, at a load average of 150, with a generator up to 2.8 s late.
The data chunks are measured on 12 nodes, and the index after compaction. The parity is calculated.

| Per wire byte | First | Carrier | Dialer |
|---|--:|--:|--:|
| Data chunks; index | 0.1378; 0.0030 | 0.1142; 0.0030 | 0.1053; 0.0067 |
| With 111+9 stripes | 0.1519 | 0.1264 | 0.1205 |
| Target | 0.148: missed | 0.125: missed | 0.133 |
| In an object store | 0.1408 | 0.1171 | 0.1120 |

The share of encrypted calls moves the first mix by several percent between seeds. The generator's dialer mix is lighter than the recordings from which its target came, and format 2 already met it.

## What stands in the way

In the first mix, noise is within 0.4% of its entropy, and a fifth is random bytes. The remaining 2.6% would need 7% less speech. A network with 300 times the CPU time saved about 5% more than this model.

| Not built | Gain | Price |
|---|--:|---|
| Groups of 21, or 117+9 | 0.4%, calculated | Exactly 20 bytes per repaired byte, so any other read misses that limit. It needs 21 racks |
| Twelve groups of 21 with four global chunks | 1.2%, calculated | Twice the synced writes, or about 100 ns per observation |
| A context model of times | 0 to 0.5% in an earlier prototype | An arithmetic coder for every observation |
| A field coder for the metadata | 0.3%, estimated | A second serialization of every descriptor |
| Lazy matching in the text | 0.1% | Three times the time of zstd |
| Less padding | At most 0.25% | |
