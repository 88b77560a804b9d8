# Early refusal

## The problem

A shed call cost a proxy three quarters of an admitted one: it had a leg, dialogs and bindings, and all its packets were logged. From about 5,500 calls/s, shedding every
new call therefore no longer freed the capture thread. At 7,500 calls/s the backlog grew to 60 s, and 175 of 2,000 sampled calls had gaps, were missing or were sealed late.

## Options

| Option | Verdict |
|---|---|
| Shard the tracker | Moves the limit, and is no bound |
| Create the leg for the first INVITE, and skip the later messages | Linking would be right by itself. Not built: by the profile, two INVITEs and the leg cost a sixth of an admitted call, and the goal was a tenth |
| Publish only the rule: a node, a time and a level | A Call-ID has no time, so every unknown Call-ID above the lowest level of 30 days would answer `not_captured`. Limits on the number of calls are no rule either |
| Publish a Bloom filter | The same for false positives, and the call could be neither searched nor deleted |
| Drop by Call-ID in the hook | The hook sees neither TCP streams nor links. The engine's scan is under half of the remaining cost |
| **Refuse at the first INVITE, with one record and no leg** | Chosen |

The engine examines a UDP datagram before it logs it, and logs a `SkippedMessage` of the few facts that change its state. Other transports are reassembled and logged first, so they save only the leg.

## What a call without a leg needs

| Risk | Rule |
|---|---|
| Its child on a B2BUA would be captured as a call | A sent leg without a parent is refused too, for 5 minutes after a refusal, or whenever it names a refused Call-ID |
| Its child would join an admitted call with the same constant | The link keys of refused INVITEs are kept for 40 s, and such a link is in doubt |
| The INVITE is a part of an admitted call | An INVITE with `Replaces`, or from outside with a parent's Call-ID, gets a leg. So does one from a node that has added a leg to an established call |
| Its media would join the previous call on its port | Watermarks list the times of skipped SDP. Unlike a loss, these hide no end of a known call |
| A relay's reply would lack its command, which is a gap in every call | The cookies of skipped commands are kept |

## Results

`proxy_benchmark` gives the capture thread's cost of one call of the default mix, with 20.5 packets, on a loaded machine:

| Call | CPU time | Log bytes | Records |
|---|--:|--:|--:|
| Admitted | 285 µs | 12,277 | 9.1 |
| Shed, with its legs | 216 µs | 12,167 | 2.7 |
| Refused early, with the whole SIP parser | 35 µs | 698 | 1.3 |
| Refused early | 30 µs | 698 | 1.3 |

`tests/simulation/test_proxy_overload.py` charges these costs in simulated time.

## Wrong guesses

- The controller was not ready for 10 times the load. It took every poll over 0.5 s for a stall, divided the busy time by the wall time so that no load exceeded 100%, and waited
  for 15 polls of 1.5 s before it believed the rings. It now measures against the packets' time, and counts a backlog as a full ring.
- The first version refused early from 50% CPU. In a simulation with hidden relay control and no sniffer on the gateways, that gave 31 of 1,747 admitted calls an `ambiguous` gap at 1.3 times the capacity,
  where shed calls can still have bindings. The threshold is now 95%.
- A second proxy first waited for the root of every leg from a node that had ever sent it a child leg, and fell 20 s behind.
- The legs of a refused call are not linked, so two of them matched each stream on the relay, and the stream was withheld. Shed candidates are no rivals now.

## What remains

The media of a refused call has no binding on a relay whose control no node sees. It is unrelated UDP there, and an admitted call that shares a private address or a recent port with it
can get a needless `ambiguous` gap: 128 of 1,046 calls at twice the capacity, with a quarter of the control hidden and no sniffer on the gateways. No packet of theirs was missing.
Compact bindings would need the offer, the answer and the end of each call, which is most of a leg.

A node that carries media never refuses early, because it would lose the filters for the RTP of shed calls.
