# Signaling tracker

## Tables

A proxy at 1,500 new calls per second holds about 120,000 legs, half of them ended and waiting for retransmissions.
The first version used B-trees, because they give a deterministic order for checkpoints and a lookup by Call-ID
prefix. A profile of `tracker_benchmark` showed that table lookups cost about three times as much as parsing SIP.

Each row adds one change. The figures are three runs of all four binaries at once, on a machine with a load average
near its 32 cores, so the noise is large. A call is 20 packets.

| Version | CPU per call, µs | Memory, MiB |
|---|---|---|
| B-trees for legs and link keys | 131, 104, 121 | 293 |
| Hash table for legs, sorted only for a checkpoint | 96, 88, 112 | 307 |
| Hash table for link keys | 93, 72, 65 | 329 |
| Packets for ICMP matching indexed only on lookup | 81, 64, 67 | 321 |

The last row is 10 to 12% of a core. Its profile is flat. A checkpoint is 95 MiB and takes 540 to 630 ms, which is
the largest cost left: the engine stops for that time, and the rings absorb it.

In the first version, the proxy published 7 records (948 bytes) for an admitted call and 1 (117 bytes) for a shed one.
The CPU cost in the
tracker was about equal (159 and 151 µs, with glibc's allocator), because shed calls need bindings too.

## A proxy's whole engine

`tracker_benchmark` now runs the engine, because the tracker's 0.6 s understated the stall: the engine copied its 98 MiB
three more times, into fresh pages. Each row ran beside the first binary, at a load average of 50 to 150.

| Version | Checkpoint, ms | First binary, ms | CPU per admitted call, µs | First binary, µs |
|---|---|---|---|---|
| No copies, huge pages, prefetched legs; timer buckets, vector search, bindings only after a change | 611 | 1,025 | 147 | 164 |
| The checkpoint's buffer is reused | 200 | 707 | 120 | 140 |
| The same on a later main, without the profiler | 142, 136 | 845, 939 | 113, 105 | 137, 146 |

I did not measure the first row's changes separately. I expected huge pages to remove the page faults, but in this virtual
machine fresh pages still took two thirds of the time. The reused buffer costs 110 MiB. jemalloc's `thp:always` gave 95
against 112 µs, and I did not measure its memory cost on small nodes.

A shed call costs 61 and 69 µs, against 99 and 96. It is still parsed and logged, and its bindings are still sent, because
the relay needs them to keep its media out of other calls.

The profile is flat, and far from the roofline. A call's 20 packets are copied three times, which is a few microseconds at
memory bandwidth. Most of the rest is cache misses in a leg's 20 or so allocations. A flat leg would remove those and shrink
the checkpoint, but needs a new format version, which a mirror of the previous release could not take over. The capture
thread also still copies the checkpoint into a log batch, which this benchmark does not include.

## A missed setup at a B2BUA

Linking at the BYE comes too late for the media, which is ambiguous between the relay's session and the gateway's leg. The
relay has both facts at the answer, so it links them. That link also occurs without a loss, if the proxy only lags. It then
reached the proxy before the INVITE did, the proxy made no link of its own, and reported an `encrypted` gap. The node that
sends the INVITE now always decides.

## Bindings from state

Forks, spirals, rejected offers and retransmissions give many message orders. The tracker does not start and end
bindings per message. It keeps the offer/answer state of each dialog on each hop, derives the set of address pairs
from it after every message, and sends the difference. Relay control and MGCP fill the same structure.

The first version did not send a binding to a SIP neighbor, which sees the same SDP. That is wrong when the neighbor's
sniffer missed the setup: it would know nothing of a direct-media call for the rest of its life, inside its coverage.
Bindings now go to every owner.

## TCP reassembly

The usual design follows the next expected sequence number, so one segment that the capture lost stalls every call
on a trunk until a timeout. Here each contiguous run of bytes is searched for messages by itself, which also handles
joining a connection in the middle. A test with random segmentation, reordering and overlapping retransmissions found
two faults of that design:

- A segment that starts inside a method looks like a request (`ACK` of `PRACK`). The CSeq method now has to agree.
- The last CRLF of a late message looks like a keep-alive. It now counts as one only directly after a message.

## Captures without a topology

Requiring the child's sender to be the parent's receiver split calls in two public captures, whose border controllers
have an address on each side: one file gave 6 calls instead of 2. Strong identifiers now link across that, if the legs
share neither a sender nor a receiver. The guess that two outside peers would rarely send one identifier to two
different proxies was wrong: generated callers with a constant `icid-value` were merged. A value that is merely equal
now needs equal numbers too. With a topology, the relaxation does not apply.

## Port evidence after a loss

In the simulation, a proxy missed a call's final response during a power loss, kept the leg, and made it the parent of
the next call on the same relay port. An address now links only if no signaling was lost since it was learned.
