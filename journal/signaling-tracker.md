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
