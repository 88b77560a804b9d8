# The models of block format 2

## Problem

Beside [derived payloads](derived-payloads.md) and wider stripes, the disk targets need blocks that are 6% smaller on the first mix, and as small as
possible on the carrier mix, with no more CPU time. The first mix fell by 2.0%, so that goal was missed. The carrier mix fell by 3.6%.

These are the bytes of a mean block in format 1, with about 1,050 observations in 13 tracks.

| Part | First mix | Carrier mix | Lower bound on the first mix |
|---|--:|--:|---|
| G.711 in pauses | 10,962 | 9,722 | 10,890, the entropy of the generator's noise |
| G.711 speech | 10,763 | 11,518 | About 9,500, with a neural model that takes 300 times the CPU |
| SRTP, G.729 and AMR | 5,553 | 6,865 | 5,553, because they are random bytes there |
| Capture times | 1,058 | 1,037 | About 1,000, estimated. A repeat takes 6.4 bits and has 6.0 of jitter |
| SIP and relay control | 414 | 460 | Unknown |
| Metadata | 278 | 280 | About 140, estimated from its identifiers and addresses |
| IP IDs | 206 | 200 | Not calculated |
| RTCP in blocks without SIP | 117 | 112 | Unknown |
| RTP header fields | 53 | 57 | |
| Payload table and packet indexes | 53 | 93 | |
| Checksums of RTP, and tie ranks | 15 | 16 | |

The rANS states waste about 20 bytes per section. All gaps outside the audio add up to about 1%, so nearly all work went into G.711. Even the neural
model and perfect headers together would give only 5.5% on the first mix.

## Changes

Constants are fitted on the Italian and Russian voices. Every figure below is from other voices, though I looked at them when choosing between designs.
"Real" is 107 s of G.711 from 13 streams of public captures. The figures are changes of the G.711 bytes.

| Change | First mix | Carrier mix | Real |
|---|--:|--:|--:|
| Pitch predictor | -2.5% | -2.4% | -2.5% |
| Masks of unused codes | 0 | -1.6% | -1.4% |
| Three noise models, selected by the spectrum of four excerpts | 0 | -0.6% | -4.7% |
| All | **-2.5%** | **-4.6%** | **-8.6%** |
| Bits per sample, before and after | 3.827, 3.732 | 3.673, 3.504 | 3.773, 3.450 |

- A real quiet tone fell from 5.08 to 1.13 bits per sample; zstd -19 takes 1.76. That one stream is about a third of the gain on the real captures.
- A real fax call fell by 5.1%. Generated fax, DTMF and exact ringback grew by 0.1 to 0.2%.
- Five of the nine real µ-law streams never send a negative zero, which the masks therefore cover.
- Normalizing the lengths and checksums of verbatim frames saves 53 bytes per block, or 0.2%. It saves 9% on recordings of a real proxy.
  All changes together save 5 to 6% on recordings of rtpengine.

## The pitch predictor

Ideal bits per sample of the first mix's speech, each after refitting. The lattice of format 1 takes 4.633.

| Design | Bits |
|---|--:|
| Refitting alone; order 12 | 4.631; 4.584 |
| Three taps, with the lag from the correlation of residuals; of their signs | 4.387; 4.421 |
| The lag from the signs of the samples | 4.389 |
| The lag from the absolute differences of ranks, 128 lags every 16 samples | 4.371 |
| The same with a cheaper lattice update, which the following rows also have | 4.386 |
| One tap | 4.491 |
| Lattice of order 4; 6; 12 | 4.536; 4.455; 4.354 |
| Leaking the weights towards a constant | 4.381 |
| 64 lags, every 32 samples | 4.390 |
| **The same from the last 16 samples, in the real coder with its states** | **4.409** |

Wrong guess: I expected the correlation of residuals to find the best lag. Differences of the companded bytes do better, and x86 computes 128 of them
in one instruction. Format 1 had rejected a pitch predictor because of its gather; two 16 by 16 transpositions per tile replace it.

## CPU

Encoding times in ns per 160 samples, with the old and new coder alternating in one process on a busy Zen 4 machine:

| | First mix | Carrier mix |
|---|--:|--:|
| Noise, before and after | 325, 265 | 330, 295 |
| Speech, before and after | 474, 587 | 487, 630 |
| Whole blocks without SRTP keys, ns per observation | 239, 237 | 207, 211 |
| Decoding those blocks | 264, 262 | 240, 237 |

The first version made the G.711 coder 47% slower on the carrier mix. These changes recovered the time: pipelines without conditions in their
steady state, a table-driven quantizer, adapting the order 2 lattice at every second sample, using order 8 only for resonant noise, and copying
payloads without library calls.

| Option | Size of the carrier mix's G.711 | Time of its encoder | Kept |
|---|--:|--:|---|
| Order 8 for more noise: `kMaxResonantRatio` of 0.87; 0.93 | -0.6%; -1.1% | +7%; +12% | No, but it needs no format change |
| No fused multiply-add | 0 | +8% | No |
| Searching the lag every 48 samples | +0.15% | -2% | No |
| Adapting the pitch weights at every second sample | +0.3% | Within the noise | No |
| Adapting the order 8 noise lattice at every second sample | +0.3%, and 2.1 bits for the tone | -4% | No |
| Lattice energies from the forward error alone, without refitting | +1.1% | Within the noise | No |
| A reciprocal approximation for the rANS division | 0 | Within the noise | No |

- Wrong guess: I expected fused multiply-add to pay for the whole pitch predictor. Zen has separate adders, so the number of multiplications is the limit.
- Emulating it exactly takes ten times as long as format 1 with SSE4. Such a CPU therefore writes the old models, which every section can name.
- Moving the threshold between noise and speech changed blocks by at most 0.1%. zstd level 1 for text saves 1.5% of the time and costs 0.15% of the block.

## Not built

| Idea | Gain in carrier blocks | Price |
|---|--:|---|
| G.729 and AMR field models, which save 9% and 14% of those payloads in a prototype | 0.35%, calculated | 4,500 and 8,400 ns per packet, which would nearly double the encoding time |
| Recursive least squares and a small network | About 2% more, estimated | 3,300 ns per packet |
| Regenerating the comfort noise of an AMR decoder | Up to 8%, calculated | 3,000 ns per packet, and it was detected in no real capture |
| A field coder for the metadata | 0.6%, estimated | A second serialization of every descriptor |
| Arithmetic coding of times | 0.25%, estimated | It would fit the generator's jitter |
