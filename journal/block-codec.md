# The block codec

## Problem

With 8+2 erasure coding and about 2% for the index, 0.20 disk bytes per wire byte needs blocks of at most 0.155 (0.235 for
relay-only G.711). The CPU goal was 500 ns per distinct packet, or 167 ns per observation, to encode and to decode.

All figures are from `bench/codec` and `bench/alternatives/payload_coding`, on 3.3 million generated observations of the default
mix (300 concurrent calls for 40 s, seed 7). Constants were fitted on the Italian and Russian voices. The generator plays the
English, Spanish and French ones, but I looked at its results when choosing between designs, and the fitting data has similar
gains and noise levels. The machine was shared, and CPU times of one binary varied by up to 1.7 times with its load.

## Options

| Design | Bytes per wire byte | G.711 bits per sample | G.711 CPU, ns per 160 samples |
|---|---|---|---|
| A call's serialized fragments through zstd -1 | 0.249 | | |
| The same through zstd -9 | 0.243 | | |
| Deduplication and header columns, G.711 through zstd -1 | 0.172 | 5.14 | 490 |
| Adaptive context model of the last two samples (ideal length) | 0.152 | 4.39 | 3,500, scalar |
| Order 2 lattice for all packets | 0.148 | 4.23 | 270 |
| Order 8 lattice for all packets | 0.139 | 3.89 | 360 |
| **Order 2 for noise, order 8 for speech** | **0.137** | **3.83** | **295** |
| The same, but one block per node instead of per call | 0.269 | | |

Deduplication per call halves the size, and also costs less CPU than per node (200 against 285 ns per observation), because
each payload is coded once. The 0.137 is 0.102 of G.711, 0.026 of SRTP and G.729, 0.007 of columns (times and IP IDs) and
0.003 of SIP, RTCP and metadata.

Ideal code lengths of other speech models, in one scalar lane:

| Speech model | Bytes per wire byte |
|---|---|
| Order 4 | 0.1393 |
| Order 8 | 0.1368 |
| Order 16 | 0.1360 |
| Order 8 and a three-tap pitch predictor | 0.1347 |

The pitch predictor would gain 1.5%, but needs a lag search and a gather per sample. The size goal is met and the CPU goal is
not, so I left it out. In an earlier prototype on speech only, an order 16 lattice gave 4.60 bits per sample. Weighting its updates
by the error scale gained nothing (4.60), sharing one energy estimate among four stages lost nothing (4.60), recursive least
squares gave 4.54 at twice the time, and updating from the forward error alone gave 4.73. That prototype was not kept.

## Speed

- Backward adaptation needs no analysis pass or coefficients, and 16 independent lanes fill one AVX-512 vector. An analytic
  distribution replaces frequency tables, so the encoder has no gather.
- Wrong guess: I expected the G.711 coder to dominate. It is about 40% of encoding, and no other function exceeds 6%.
- With glibc's malloc on the benchmark's fragmented heap, encoding took 445 ns per observation; with jemalloc, which the
  product links, 258 ns.
- Splitting the model loop into passes over 64 rows cut the µ-law noise section from between 29 and 38 ns per observation to
  between 23 and 28 ns.
- zstd levels 5, 3 and 1 for the text section cost 35, 16 and 12 ns per observation and give 0.1371, 0.1373 and 0.1375. I chose 3.
- The decoder guesses each code from a quantile table and corrects the guess. Guessing twice for speech cut decoding from 516 to
  312 ns per observation.
- Keeping the bit writer's state in registers gained under 1% in a side-by-side run, and was reverted.

Encoding takes 187 to 209 ns per observation in the quieter runs and 316 ns in the worst. Decoding takes 272 to 326 ns. Both miss
the goal of 167 ns. A three-minute call of 54,000 observations still decodes in about 16 ms (extrapolated).
[Later work](store-cpu.md) cut both by 40%, and [format 2](g711-models.md) has a pitch predictor.
