# Local parity groups

## Problem

Release 0.4.0 wrote 60+3 in large sites. With 4 of 76 nodes stopped, 7 to 19% of fetches failed, and a repair read 54 bytes per lost
byte. A fleet of 400 machines always has about eight down. Declaring racks as failure domains gave 17+2, or 4+2 with seven racks.

The goals were 99.9% of calls with 2% of 400 machines down, all calls without one rack, and 20 bytes per repaired byte.

## Options

The third column is the exact probability that a segment cannot be reconstructed entirely, counting equations. The fourth
is for machines that fail independently, so that sometimes more than eight are down.

| Code | Disk bytes per byte | 8 of 400 down | Each down with 2% | Repair reads |
|---|--:|--:|--:|--:|
| 18+2 | 1.111 | 0.51% | 0.71% | 18 |
| 60+3 | 1.050 | 2.4% | 3.8% | 60 |
| 57+6 | 1.105 | 0.0013% | 0.027% | 57 |
| 3 groups of 20, 2 global | 1.091 | 0.16% | 0.41% | 19 |
| 6 groups of 20, 2 global | 1.071 | 0.55% | 1.6% | 19 |
| 1 group of 20, 3 global (16+4) | 1.250 | 0.0009% | 0.004% | 16 |
| 3 groups of 20, 3 global | 1.111 | 0.007% | 0.049% | 19 |
| **6 groups of 20, 3 global (111+9)** | **1.081** | **0.032%** | 0.28% | **19** |
| 8 groups of 20, 3 global | 1.074 | 0.062% | 0.59% | 19 |
| 6 groups of 20, 4 global | 1.091 | 0.0009% | 0.044% | 19 |

Two were built and run with `churn_simulation` on 400 nodes. It counts a call as unavailable if any of its segments is, which overstates
the loss. `bench/alternatives/wide_reed_solomon` is the patch for the second, and applies to the commit that adds it.

| | 111+9 with groups | Reed-Solomon 114+6 |
|---|--:|--:|
| Disk bytes per byte | 1.081 | 1.053 |
| Calls unavailable with eight down | 0.044% | 0.15% |
| Bytes read per lost byte | 19.0 | 114.0 |
| Encoding, ns per byte, three runs on a loaded machine (60+3: 0.39 to 0.44) | 0.43 to 0.49 | 0.50 to 0.69 |
| CPU per stripe of 150 calls with its synced writes (60+3: 14 to 16 ms) | 21 to 26 ms | 21 to 26 ms |

Reed-Solomon wins on disk: 113+7 would meet the availability goal at 1.062, by calculation. But it repairs a 200 TB server with 23 PB of reads.
Waiting for six losses and repairing them together would give 19 per byte, and would leave every segment next to its limit. So groups
were chosen, for 3% more disk than 60+3. Eight groups would save 0.7%, at twice the unavailability and a third more requests.

The price is in files and requests. A node has twice as many chunk files, 540,000 by calculation, and a stripe takes 120 synced writes. So a stripe
gets a group per 320 KiB. The disk goals of 0.125 for the carrier mix and 0.133 for the dialer's stay reachable by the estimated codec and index steps. That of 0.148 for the first mix
does not: those steps give 0.150.

## Decisions

| Question | Options | Choice |
|---|---|---|
| Global parity | Outside the groups; members of them | Members. Otherwise their repair reads all data, and 5 × 20 + 2 averages 21.5 |
| Coefficients | A maximally recoverable construction; powers of 2 | Powers of 2, with which the code is a subcode of Reed-Solomon and any four losses are safe. No construction that we know is maximal for three global equations in GF(2^8). One in 256 of the limiting cases fails, so the decoder and `--safe-to-stop` solve the equations |
| Small stripes | 18+2; 17+3; 16+4 | 16+4. Every call's signaling is in one, and 18+2 alone would miss the goal fivefold |
| Racks | A new option; `failure-domain` | `failure-domain`, which index replicas, mirrors and clocks already respect. Such a site survives one rack and two machines, where 17+2 survived two racks |
| Smallest site | 32 machines; 64 | 64, from which groups need no more disk than 18+2 |
| Weight of free space | Proportional; at most twofold | The second. A quarter more machines took 53 to 74% of the writes by estimate, and now take 32% |

## Wrong guesses

Two global parity chunks looked sufficient, because a group's own parity absorbs most losses. But eight machines leave a third of the
groups incomplete, and the second loss in a group uses a global equation.

For the same reason, a third of all repairs would read the whole segment while 2% are down. So a lost chunk waits for an unreachable member of its group
while the segment survives two more losses.

The broken connections of 0.4.0 were a separate fault. A download checked only the first block of each segment, which a wide segment
usually still has. It now waits for its first 256 slices, and reads one byte of each chunk that the later ones need.
