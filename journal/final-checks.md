# Final checks of release 0.5.0

## d5708d1f against 0.4.0

Three alternating rounds with seeds 73101 to 73103, on a virtual machine with 32 AMD EPYC vCPUs without AVX-512, and with one harness, generator and checker for both. Each run had five concurrent clusters of 12 nodes on one disk
(`bench.system --combined --seconds 180`): the three mixes with 2,000 calls, and two with 300.

Two of the six runs are not in the table. In the third of 0.4.0, the host withheld 2,451 CPU-seconds: its sampled calls were exact, with seals up to 84 s.
In the second of d5708d1f, **all five clusters failed at once**, with gaps of up to 116 s or without an index quorum. In the only one with a result, 310 of 1,000 calls were exact, the checker failed, and the nodes sent 3.6 bytes per wire byte.
A stall of the shared disk, multiplied by replaced mirrors, is a guess: the logs were not kept, and 0.4.0 was not tested under the same conditions.

| | 0.4.0 rounds 1, 2 | Candidate rounds 1, 3 | Target |
|---|---|---|---|
| Steady obs/CPU-s, first | 598k, 578k | 486k*, 526k | 1.5x: **0.81 to 0.91x, a regression** |
| carrier | 566k, 553k | 481k, 509k | 0.85 to 0.92x |
| dialer | 448k, 432k | 369k, 387k | 0.82 to 0.90x |
| first, 300 calls | 350k, 354k | 292k*, 324k | 2x: **0.82 to 0.93x** |
| Whole run: first; carrier; dialer; 300 | 555k, 559k; 522k, 531k; 425k, 432k; 314k, 323k | 474k, 476k; 452k, 463k; 356k, 364k; 269k, 278k | |
| Process; hook ns, first | 1,356, 1,408; 316, 323 | 1,710, 1,545; 348, 357 | |
| ms/s of relay1; proxy1; index1, first | 186, 163; 30, 32; 46, 48 | 257, 255; 47, 31; 71, 72 | |
| Sent: first; carrier; dialer; 300 | .638, .641; .647, .658; .680, .682; .639, .633 | .675*, .586; .561, .559; .589, .590; .629*, .597 | 0.70 met |
| Written: the same | 1.042, 1.041; 1.037, 1.037; 1.042, 1.044; 1.046, 1.037 | 1.028*, .933; .915, .911; .916, .917; .983*, .943 | 0.95: met in 6 of 8 |
| Disk, measured on 12 nodes: first; carrier; dialer | .1840, .1840; .1561, .1542; .1489, .1461 | .1828, .1817; .1518, .1520; .1430, .1429 | |
| Data chunks alone | .1400, .1402; .1174, .1169; .1079, .1075 | .1387, .1378; .1138, .1140; .1049, .1045 | |
| 400 machines, with index (round 3 only, parity calculated) | not measured | .1520; .1263; .1196 | .148 missed; .125 missed; .133 met |
| S3, with index (round 3) | | .1408; .1170; .1111 | |
| Index bytes per call and replica (round 3) | not measured | 1,691; 1,694; 1,395 | 1,200 missed |
| Fetch p99 ms after the traffic: first; carrier; dialer | 43, 42; 43, 42; 22, 20 | 43, 45; 41, 42; 23, 24 | 100 |
| Longest final seal, s | 46.9 to 48.8 | 47.0 to 49.6 | 60 |
| Early seal p50; p99; max, s (**300 calls**) | | 7.3, 7.3; 10.6, 10.1; 11.8, 10.3 | p99 10 narrowly missed |
| fetch --wait p50; p99; max, s (300 calls) | | 3.0, 3.2; 13.2, 13.1; 13.7, 13.3 | p99 5 missed |
| Clean ends of 400; later revised | | 82.0%, 76.5%; 0 | |
| Exact in these runs | 3,600 of 3,600 each, no gap | 3,600 of 3,600 each, no gap | |
| split elapsed s (tcpdump -r -w) | 4.01 (1.94), 4.00 (1.87): 0.47 to 0.48x | 3.02 (1.78), 2.96 (1.82), 3.01 (1.84): 0.59 to 0.61x | 0.95 missed |
| split packets/CPU-s | 1.30M, 1.31M | 1.10M, 1.17M, 1.12M (tcpdump 2.7 to 2.9M) | 0.4x |

\* Sent and written are both raised, probably by a replaced mirror.

The CPU regression was not divided among its causes. Candidates are the encrypted logs, the Rice coder without AVX-512, the index's row coder, call records, and the relay that now encodes at every load.

## Other checks

| Check | Commit | Result |
|---|---|---|
| 2,000 calls through Kamailio and rtpengine, seed 917403, least-privilege layout | b6e45877 | Passed: 1,983 exact, no foreign packet or silent loss, 711 of 2,266,749 observations in gaps, longest seal 49.0 s |
| 2,000 calls over TLS through each of two proxies, with restarts and loss | b6e45877 | Passed |
| 148 captures of earlier faults, through `split` | 9d536967 | 145 pass. Three have unlinked legs and `ambiguous` gaps where one dump per call is expected |
| Simulation of 92 nodes, of which five lose power at once | 25167d79 | None of 2,886 untouched calls is affected |
| The reproducers of earlier faults | 9d536967, b6e45877 | 115 of 116 show no fault. They needed the changelog's upgrade steps: certificate roles, topology roles, `--include-kept` and the final seal |

The remaining reproducer is a checker of client histories for release 0.3.0. It reported 117 violations in 290,660 checks. Those that I read were the refused deletion of a kept call, and dumps of one revision that differ because a `signaling` token's are masked.
I did not resolve its 16 search results that it says match no filter, or one gap that a revision added. An earlier run on a loaded machine also had 20 unexpected `late_packets` findings.

Not run on this code: 100,000 carrier calls, 10,000 simulation seeds, 1,000 nodes, three sites, 10 minutes on one relay or proxy, cold lookups at two index sizes, and the losses at a restart and a power cut with 2,000 calls.
