# Evidence on contested ports

## Problem

The carrier test had 16 incidents of foreign packets or silent loss in 240,000 calls. Nearly all came from a rule that eliminated the true owner on a
fact that is only usually true. Prototypes that accepted only a short list of evidence withheld 0.14 to 0.26% of the observations, against a limit of 0.1%.

## Method

Three recorded rounds (seeds 51001 to 51003, 7,500 calls, 8.63 million observations) were judged with `split`. In the first, the trace had 5,941 pairs of an
owner and another call. Of the 5,512 that could be parsed, all but 59 met the list. Those 59 showed which further evidence is needed.

| Pairs | Facts | Accepted, because |
|--:|---|---|
| 29 | The sender continues, and the other call is unanswered | It ran without a pause from before that call, and stopped before the call had a party |
| 22 | The other call has released the port, and has another host | Either fact alone is only usually decisive, but the call needs both to be false |
| 4 | The owner holds both addresses, and the other call matches by host | A server with one port has this for every call of a carrier |

`is_disproved` in `decision.cpp` is that list. It runs after the eliminations, so it can only turn an owner into a gap.

| Build | In gaps | Foreign | Silently lost |
|---|--:|--:|--:|
| 0.4.0 | 1,079 (0.0125%) | 0 | 2 |
| With the list | 1,110 (0.0129%) | 0 | 2 |

These rounds are too few to show a benefit: 0.4.0 has about one incident in 15,000 calls.

## Reproduced foreign packets

| Input | Cause | Now |
|---|---|---|
| A stale sender behind a NAT runs through the port's next call, whose party is silent | Ten seconds in that call made it the call's party | That holds only for the socket that the call announced. Another must stop with the call |
| A silent proxy of another site sends a short call on the addresses of one that has just ended | No watermark is awaited from other sites | The stream is withheld, unless the node sees the port's signaling itself |

## Removing packets

`test_split_removed_packets.py` removes messages or packets from six calls on two ports, without reporting a loss. With a fifth of all SIP removed, 15 of 60 seeds failed.

| Input | Cause | Now |
|---|---|---|
| A call without a captured BYE got the next call's media | It had both addresses, and the next call, behind a NAT, only the host | A host match that starts with its binding supersedes a call whose media has stopped |
| The same, if the next call's answer is missing too | A received offer was no candidate for what its sender sent | It is one if the node replies on that flow |
| A call gets the stream of the next call on its addresses, whose INVITE is missing | The stream begins under 0.5 s after its own | [Fixed](unreported-losses.md) if both directions start |
| The answer is missing | The ACK and BYE neither end the offer nor give a gap | [Fixed](unreported-losses.md) |

A relay's report from a port that it disclosed 2 s later was the silent loss of round 51003. That call is now a candidate. With these changes, the three rounds have
1,112 observations in gaps (0.013%), and no silent loss. Another 1,210 (0.014%) that are part of two calls are in gaps, and outside the limit. Three attempts failed:

- Treating a pause of 0.2 s as the end of the party's stream eliminated a call whose relay played an announcement from an earlier port. 41 packets were lost without a gap.
- Making the timing unknown after that pause put over 0.1% of the observations in gaps in the random mixes of `test_split_properties.py`, and failed 8 tests.
- Making the timing of every former port unknown withheld 0.186% of round 51002.

## What was not done

- **Deleting the rule for streams that start just after a call's end.** A node that sees the port's SIP or relay control knows every call on it, so the rule is
  sound there. Requiring that everywhere failed three tests that expect such a stream in its dump. One of them, `DeadMediaNodesCauseNoGap`, has the same
  captures as a dead media node that has just begun to forward SIP. That case stays undecidable, and its stream is marked `is_attributed_by_address`.
- **Distrusting equal numbering.** An output with the sequence number and timestamp of an input quotes 48 of its bits. Distrusting that withheld the stream of
  `rtpengine-transcoded-stale-sender`, which is exact. Equal timing alone no longer decides against the port's holder: an announcement that coincided with a stale sender gave 318 foreign packets.
- **The kernel's socket cookie** was not tried.

## A sender's last report

An RTCP BYE follows its sender's last RTP packet within a packet interval, so that RTP had stopped and proved nothing. If another call had the port by then, the report was withheld although its RTP was not.
A report within 0.2 s to the same ports now has the owner of that RTP, unless a call obtained an address in that time. On round 60001, that and the rules for [unreported losses](unreported-losses.md#further-media-causes)
together made six more calls exact and one less, and changed the observations in gaps from 904 to 903.
