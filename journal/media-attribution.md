# Media attribution

## Problem

Ports are reused within a second, a stale sender can outlive its call, and a relay forwards it into the next call. A
decision per packet from the current holder of the port puts that audio in the wrong dump. The target is no foreign
packet, no silent loss and at most 0.1% of observations withheld.

## Options and results

The traffic is `tools/scenarios/all_features.json` with 300 concurrent calls of 3 s, immediate port reuse in every call,
60% stale senders, 50% equal SSRCs, 50% NAT and 50% hidden relay control: about 2,000 calls and 2.8 million observations
per seed, through `callcap split` on per-node files. No step had a foreign packet or a silent loss on this traffic.

| Step | Withheld, seed 2 | Withheld, seed 3 |
|---|---|---|
| A stream is a 5-tuple and SSRC, with a new range at each sequence jump | 14,043 (0.48%) | 20,480 (0.75%) |
| Up to four sequence spaces per 5-tuple and SSRC | 7 | 3,969 (0.15%) |
| A NAT rebinding does not compete with the stream that it continues | 7 | 1 |

In the first design, a stale sender and the real one with the same SSRC alternate on one 5-tuple. The relay resolves
each packet from its origin, but the gateway matches the relay's ranges by time, and the clock tolerance of 200 ms covers
ten of them. Separate streams, identified between nodes by their first sequence number, need one attribution each. What
remains is RTCP with equal SSRCs from one NAT address.

Not built: sending provisional verdicts downstream and revising them. A revision can arrive after the receiver has cut
its slice. Each range is instead decided once, and a receiver that lacks the verdict defers that track only.

## Wrong guesses

The first version passed these runs and the recordings of real stacks. The fault simulation and identical RTP then found
foreign packets from five assumptions:

- That evaluating an ambiguous range again is always safe. The competing stream or binding expired first, and the
  remaining candidate won. Bindings now stay while a range depends on them, and a range whose evidence was removed can
  only be attributed by the upstream node.
- That a gateway's binding needs no watermark. A restarted relay saw the port's next call before the backlog arrived.
- That a stream first seen after an outage started then. It can be a stale sender.
- That an attribution holds until the time it was sent. The next call with identical RTP has the same key.
- That an equal packet elsewhere is an original. In a file without directions, a call's own RTP appeared as a copy of
  another call's identical RTP.

When a relay's sniffer is silent, the gateway could attribute the relay's streams by their addresses. It withholds them,
because a forwarded stale sender matches both addresses too. Gaps for retained packets are void once the owner is known.
