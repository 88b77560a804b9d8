# Merging observations in causal order

**Problem.** Fragments are in cluster time, but a residual error of even 200 µs exceeds the delay between two machines in
a rack, so a sort by time shows packets arriving before they leave. The merge must stream, must not add jitter, and must
give the same bytes for one revision.

**Considered and not built.**

- One offset per node and call. It needs a second pass, and no single offset fits an error that changes during the call.
- Only holding each received packet until it was sent. Order is right, but with an error of 50 ms the receiver's times
  collapse onto the sender's, which ruins jitter analysis.

**Chosen.** Both, per slice. Matched packets give difference constraints, Bellman-Ford raises the offsets by the least
amounts that satisfy them, and a topological merge enforces whatever remains. One second of packets is held back so that
pairs across a slice boundary match. Identical packets pair in order, skipping a copy whose successor fits within 250 ms.

**A wrong guess.** The first packet identity used ports and content but no addresses, so that it would survive 1:1 NAT. I
judged equal port pairs on both sides of a relay too rare to matter. Port pools start at the same number on every
interface, so the first call of a generated run has them. The relay's ingress then took the match of the gateway's, and
the first simulation run failed. Now addresses must agree. Only leftovers match across translation, and those matches are
withdrawn if the constraints become unsolvable.

**Cost** per observation (`dump_benchmark`, medians of 5 on a shared 32-core machine; two runs at different loads):

| Output | Without addresses | With addresses |
|---|--:|--:|
| pcapng | 174 ns | 138 ns |
| deduplicated | 288 ns | 191 ns |
| pcap | 152 ns | 122 ns |

The difference between the columns is the machine's load, not a gain. The profile is flat: matching is the largest part, at
about a fifth.

**Second pass.** Four changes were measured together: an RTP track is hashed once, identities are matched in a table of indexes
with a short path for pairs, interfaces are resolved per track, and a pcapng block is written with one reservation. In consecutive
runs, pcapng went from 165 to 86 ns, deduplicated from 237 to 179 ns, and pcap from 153 to 118 ns.
