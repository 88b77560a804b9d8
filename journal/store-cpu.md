# CPU of the store role

## Problem

In a profile of 12 nodes with 2,000 calls, the store's compute threads took 321 ns per observation, of which `encode_block`
took 242. Appending pieces took 9 ns, and collecting and sending fragments 23 ns on the event loop, without the transport.
The goal was 200 ns in all, with no larger blocks. It was not reached.

All figures are ns per observation on a Zen 5 virtual machine at 3.25 GHz with a load average of 50 to 220. One binary's time
varied by a factor of two, so each pair below ran at the same time on one core, unless it is marked.

## Roofline

An observation has 1.6 rows of 16 noise samples, 1.1 rows of speech, about 135 bytes of input and 28 of output. I measured four
512-bit operations per cycle, 0.08 ns per byte to read cold memory and 0.05 to write it. The limits are calculated.

| Stage | Necessary work | Limit | Live, before | Live, after changes 1 to 5 |
|---|---|--:|--:|--:|
| G.711 coder | 490 vector operations | 38 | 112 | 75 |
| Matching, classification and header columns | Read 135 cold bytes, and about 30 cycles | 20 | 105 | 50 |
| zstd | 3.6 bytes | 12, measured with a warm cache | 26 | Unchanged |
| Encryption, parity and checksums | Two cold reads and writes of 28 bytes | 8 | 13 | Unchanged |
| Compute threads, with page faults and the allocator | | 78 | 321 | 190 |

The two live profiles are from different times, and assume the scenario's 586,000 observations/s. The first began 6 s earlier
in its run, and had 22 ns of page faults against 7. Six other live runs do not count, because the generator lacked CPU.
In those, change 9 showed no gain.

I expected requests and disk writes to cost as much as the codec. But a node writes one stripe per slice, so even at 200 µs per
synced piece they are a small share.

## Changes

| | Change | Figure | Before | After | Kept |
|---|---|---|--:|--:|---|
| 1 | Matches as runs, records as tables of columns, loops compiled per instruction set, and a hash from the checksum's sum | Encoding, on separate cores | 240 | 190 | Yes |
| 2 | Software pipelines of three and four stages in the G.711 encoder | G.711 encoding | 92 | 73 | Yes |
| | The same with results in registers instead of a ring in memory | G.711 encoding | 67 | 70 | No |
| 3 | Polynomials instead of a gather for the guess, and an expand instruction for the refill | G.711 decoding | 245 | 200 | Yes |
| | Newton steps to correct a guess | G.711 decoding | 200 | 192 | Yes |
| | Noise and speech decoded in one loop | G.711 decoding | 192 | 149 | Yes |
| 4 | No mask registers in the rANS correction, and an earlier conversion | G.711 encoding | 78 | 74 | Yes |
| 5 | Prefetching records, and payloads 6 KiB ahead instead of 2 KiB | Encoding | 168 | 159 | Yes |
| 6 | Temporary arrays on a per-thread stack, and no step test for quiet payloads | Encoding | 140 | 131 | Yes |
| 7 | A speech guess that starts from the previous rank | G.711 decoding | 143 | 135 | Yes |
| 8 | Parsing in the encoder's job, which replaces the prefetching of records | Not measured alone; parsing took 7 | | | Yes |
| 9 | One failover timer per batch in the sender | Not measured alone; the sender took 11 | | | Yes |
| | Prefetching the next block during G.711 coding, and zstd in batches (`bench/alternatives/codec_prefetch`) | Encoding | 212 | 208 | No |
| | A model buffer cut to 64 KiB, which gives wrong output but bounds the gain from a smaller one | Encoding | 151 | 149 | No |
| | No clamp on the deviation | G.711 encoding | 57 | 58 | No |

| All changes | Before | After |
|---|--:|--:|
| Block bytes per wire byte | 0.137311 | 0.137311 |
| Encoding | 267 | 163 |
| Decoding | 290 | 176 |
| G.711 encoding with AVX-512; AVX2 | 84; 137 | 57; 111 |
| G.711 decoding with AVX-512; AVX2 | 229; 346 | 128; 179 |

The released decoder and the new one each decoded all 1,020 blocks that the other's encoder made from one
corpus, and 1,019 were identical. The G.711 coder's output was identical after every change.

- Wrong guess: I expected out-of-order execution to overlap the rows of a fused loop. It ran at under two operations per cycle,
  probably because the waiting operations of a 70-cycle chain fill the scheduler.
- Unrolling the lane groups of every instruction set made one file compile for four minutes.

## Not built

| Idea | Estimated gain | Why not |
|---|--:|---|
| A second block format with 32 lanes of 16-bit integers | 35, and 90 in decoding | Twice as many models must adapt, which I estimate at 1% of the disk. A rolling upgrade would need both encoders |
| Gateways send payload digests, and bytes only on request | 40, mostly transport | A second round trip within the slice's schedule |
| Decoding the sections of several blocks in one loop | 60 in decoding | A fetch already decodes blocks on several threads |
| Encoding the noise and speech sections in one loop, because the rANS step is bound by its latency | 4 to 8 | It needs a second copy of each pipeline, for under 1% of the system's CPU |
