# Captures that lack packets and report no loss

A switch can drop packets before its mirror port, and a capture file can be filtered. Several rules took "no loss is reported" for "no message is missing".
`test_split_removed_packets.py` sends six calls over two ports, with a server or a proxy and a relay, with unique or constant identifiers. It then removes
up to 70% of the messages or packets, all that a host sends, or up to three intervals. Of the first 320 inputs, 136 failed, counting the undecidable ones below.

## Causes

| Result | Cause | Now |
|---|---|---|
| Media is lost without a gap, and an offer outlives its BYE | The 2xx is missing, and nothing noticed | A response implies its request, and an ACK or BYE the final response. The leg has a gap until that message arrives. Such an ACK or BYE also counts as the answer |
| Two calls are one | Any message joined an open call, because "its INVITE would have been captured" | It needs a common transaction or tag, or the numbers of a pending attempt |
| Two calls are one | An INVITE during a pending one was a fork | Not if the same sender calls another number over 0.5 s later |
| A relay's reply is in no dump and no gap | Its command is missing, and only that names the call | A loss of that instant on that node |
| The next call's relay commands join the previous one | The INVITE, or the relay's `delete`, is missing | An offer after the BYE starts an instance. So does the controller's next call once it has ended all bindings |
| A call without a captured BYE takes the next one's media | Any stream of its party's host was its own | A new sender on new addresses, after the call's media has stopped, waits for a later message of the call |
| A call that has just ended takes the next one's media | A stream may start within 2 s after the end | Not in both directions: the party that ended the call knows that |
| Early media behind a NAT is lost without a gap | Its only SDP is missing | An unbound stream with the host of such an offer gives a gap |
| The next call's media joins a call without a BYE that has its identifiers | Their bindings were those of one call, and the earlier offer ended just as the later stream did | An inherited binding is of another call, and only a message of its own call dates the end of an offer |
| A proxy's forwarded INVITE joins an open call | It counted as the next attempt of a B2BUA | A proxy would keep a known Via |
| A fragment is in the previous call | It had the time of its first packet, or spanned two relay sessions | Its time is not before its call, and it ends with a session |

## What failed

- Treating every implied message as a signaling loss of the node was rejected by reasoning. At 1,500 calls/s and 0.01% loss, the evidence coverage would have a hole every 2 s.
- Treating each further relay session as another call in attribution withheld the early media of a failover in a recorded carrier call. Only a pause of 0.2 s with open bindings from SIP does that now.
- Separating a relay session 0.2 s after its call's end in the index, instead of 2 s, fixed 2 seeds of 300.
- Withholding a relay's answer with a new tag once all bindings from SIP had ended withheld that of a callee over TLS. The session must be deleted too.
- A duplicate that a proxy sends to a collector is an INVITE without a response on its hop. The response of another hop with its Via branch now counts.

## What no capture decides

Bracketed messages are missing.

| One execution | The other | Answer |
|---|---|---|
| A call's parties restart their streams, and it has no BYE | [BYE], [the next call's setup], its media on the same addresses | The first call. Its end is not `bye`, and the streams have `is_attributed_by_address` |
| A party starts a stream before it learns of the BYE | BYE, [the next call's setup], one direction of its media within 0.5 s | The first call, with `is_attributed_by_address` |
| INVITE, [200], ACK | INVITE, [486, ACK, INVITE with equal identifiers and numbers, 200], ACK | One call, with a gap for the missing response |
| An INVITE without a response | INVITE, [all further messages], media on other addresses | No gap for that media |

## Relay sessions

Of 1,600 inputs (seeds 0 to 99), 27 still failed, and 132 of the next 4,800. Each lacks several
messages of two consecutive calls. In most, relay commands of the later call join the earlier one, of which the proxy has seen no end.
Withholding commands by ever more rules was replaced by one (`call_model/session.h`): an offer or a new callee that no recent SIP explains starts a session with its own fragments, on the relay and on its
controller, and the index joins it only to a call whose SIP continues to it.

| Step | Of those 159, still failing |
|---|---|
| That rule, and no fork from another sender | 108 |
| A fragment ends at any pause without a session; an ACK or BYE implies the INVITE of its hop; a proxy's old relay address links no leg | 73 |
| A session after a deletion and a pause has its own call start | 68 |
| The changes to attribution below | 37 |
| An inherited binding takes no new stream by its host | 35 |

Wrong guesses: any link of the leg was taken for that of a B2BUA, although a missed start links reversed tags too. And a proxy that masks the Via looked like another sender.
An answer whose offer only the relay had seen was taken for a second session, which split one call of 1,852 in a live run.

Five of seeds 0 to 99 remain. On seeds 400 to 499, which guided no change, failures fell from 67 to 27 of 1,600. Most of the rest have equal identifiers and exchange media, or lose media of which neither SDP nor relay control was captured.

## Further media causes

Seeds 100 to 399 had three more kinds, in attribution. Of 28 such inputs, 20 now pass. The other 8 have equal identifiers, or lack a gap for three packets before a relay's first bound stream.

| Result | Cause | Now |
|---|---|---|
| A short call without a captured end takes the media of another party | A stream within 3 s of the SDP needed no confirmation. On a relay, one side with equal addresses confirmed the other | New RTP from another party on any port of the call waits for a message of the call, if the earlier party had sent to that port and no SDP followed |
| An offer without a final response takes media that starts seconds later | Only an offer that had timed out was in doubt | Media that starts over 3 s after an offer waits until a message ends that |
| An ended call takes one direction that restarts 0.45 s after its BYE | Only a pause of 0.5 s counted | After 0.4 s the timing is unknown, unless another call holds an address. Without that condition, 3 of 24 random mixes exceeded 0.1% in gaps |
| A call keeps a former port, although the next call has its other one | Its open binding showed that it went on | Only until another call obtains that binding's port |

## The causes of seeds 400 to 499

Of those 27 inputs, 20 now pass.

| Result | Cause | Now |
|---|---|---|
| The next call takes an older stream | A relay keeps the earliest call start of a LegId, so that stream looked like early media | A binding confirms no stream that stopped before its relay session |
| One direction is lost without a gap | No captured SDP has its port | The call that owns RTP which starts with it, between the same addresses, gets a gap |
| A withheld stream is attributed 40 s later | A still later stream counted as the call's running media, and then replaced what the binding kept of the earlier ones | Only concurrent media confirms it |
| A call takes media of the next one with its LegId | The next call ended the binding just as the stream stopped or started, or its bindings showed that the call went on | Such an end and such a binding confirm nothing |
| A call without a BYE takes the early media of an offer with its party's address | The offerer cannot know the port without an answer | The capture can lack that answer, so the stream is withheld |
| Early media behind a NAT is lost without a gap | A later call or an abandoned offer on the port counted as its explanation | Only a binding with a peer, while the stream runs, does |
| A relay's reply is outside the gaps | Its loss lasted one instant, just before the call's first captured message | It lasts 0.1 s |

Seven remain. In three, the next call with the LegId replaces a rejected offer before its unbound stream is examined. In one, a relay lacks both the first call's answer and its deletion. In one, no SDP with a relay port is captured.
In two, the first sign of the next call is its last message.
