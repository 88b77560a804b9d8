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
| Its child on a B2BUA would be captured as a call | A sent leg that names a refused Call-ID, or has a refused INVITE's value and numbers, is refused too. Other legs without a parent are shed with a leg, or have a gap |
| Its child would join an admitted call with the same constant | The link keys of refused INVITEs are kept for 40 s, and such a link is in doubt |
| The INVITE is a part of an admitted call | An INVITE with `Replaces`, or from outside with a parent's Call-ID, gets a leg. So does one from a node that has added a leg to an established call |
| Its media would join the previous call on its port | Watermarks list the times of skipped SDP. Unlike a loss, these hide no end of a known call |
| A relay's reply would lack its command, which is a gap in every call | The cookies of skipped commands are kept |

## Results

`proxy_benchmark` gives the capture thread's cost of one call of the default mix, with 20.5 packets. Two runs at a quarter of its size, on an idle machine:

| Call | CPU time, µs | Log bytes | Records |
|---|--:|--:|--:|
| Admitted | 243; 248 | 12,148 | 9.1 |
| Shed, with its legs | 183; 185 | 12,047 | 2.7 |
| Refused early | 27; 29 | 615 | 1.3 |

On a loaded machine, scanning for the Call-ID instead of parsing each message took the last figure from 35 to 30 µs.

One live proxy got 50 s of calls that talk for 3 s, with no sniffer on its relays and gateways. One run each on 32 idle virtual CPUs, with all data in `/dev/shm`. The loads at 7,200 and 17,100 calls/s
imply 290 µs per admitted call and 32 µs per refused one, so shedding starts at about 2,600 calls/s.

| Calls/s | Signaling ring | Of 2,000 sampled calls: exact; not captured | Dropped packets | Largest publish lag | Latest seal | Cores of one index replica |
|--:|--:|---|--:|--:|--:|--:|
| 7,200 | 128 MiB | 675; 1,325 | 0 | 7 s | 47 s | 1.3 |
| 17,100 | 256 MiB | 188; 1,812 | 0 | 7 s | 47 s | 3.3 |
| 26,300 | 1 GiB | 30; 1,970 | 0 | 17 s | 51 s | 4.1 |
| 35,300 | 512 MiB | **None was exact** | Over 10 million | 49 s | 60 s | 4.7 |

No process crashed. At 26,300 calls/s the backlog filled the 2 GiB for moved packets and stayed there, so that rate is the limit.

`tests/simulation/test_proxy_overload.py` charges an eleventh for a skipped packet, in simulated time. Without early refusal, none of its 212 admitted calls was exact at 10 times the capacity.

## Wrong guesses

- The controller was not ready for 10 times the load. It took every poll over 0.5 s for a stall, divided the busy time by the wall time so that no load exceeded 100%, and waited
  for 15 polls of 1.5 s before it believed the rings. It now measures against the packets' time, and counts a backlog as a full ring.
- The first version refused early from 50% CPU. In a simulation with hidden relay control and no sniffer on the gateways, that gave 31 of 1,747 admitted calls an `ambiguous` gap at 1.3 times the capacity,
  where shed calls can still have bindings. The threshold is now 95%.
- A second proxy first waited for the root of every leg from a node that had ever sent it a child leg, and fell 20 s behind.
- The legs of a refused call are not linked, so two of them matched each stream on the relay, and the stream was withheld. Shed candidates are no rivals now.

## Keeping it

Testers found [three ways](bugs/early-refusal-skips-other-calls.md) in which it skipped the messages of other calls, so its removal was weighed. One run of `proxy_benchmark` at 500 calls/s, both builds at once on a loaded machine:

| Call | Before, µs | After, µs | Log bytes before; after |
|---|--:|--:|--:|
| Admitted | 400 | 427 | 12,073; 12,073 |
| Shed, with its legs | 332 | 346 | 11,967; 11,967 |
| Refused early | 52 | 62 | 579; 711 |

The first two rows run the same code and show the noise, so the narrower rules cost a refused call about a tenth more. Removal would cost it 5.6 times as much, and a proxy's limit would fall from 7 times its capacity to 1.2 times. So it stays.

## What remains

The media of a refused call has no binding on a relay whose control no node sees. It is unrelated UDP there, and an admitted call that shares a private address or a recent port with it
can get a needless `ambiguous` gap: 128 of 1,046 calls at twice the capacity, with a quarter of the control hidden and no sniffer on the gateways. No packet of theirs was missing.
Compact bindings would need the offer, the answer and the end of each call, which is most of a leg.

A node that carries media never refuses early, because it would lose the filters for the RTP of shed calls.

Beyond the limit, a loss makes itself worse: the BYE of a call whose INVITE was dropped gets a leg, and is admitted. Sealing a shed call costs an index replica about 150 µs, which is five times
what it costs the proxy.
