# Evidence for links and relay commands

Recordings of Kamailio with rtpengine, and six labelled captures, showed calls that were split or merged without a gap.

## Relay commands with the callee's tag

Every call that the callee ended became two calls. Kamailio's rtpengine module omits `to-tag` from `delete`, and rtpengine's
`call_delete_branch` looks up the Call-ID and then whichever tag it was given. The tracker looked up only the caller's tag.

| Option | Result |
|---|---|
| Use the only leg with the Call-ID | Not built. A redial with the same Call-ID that the proxy rejects sends a `delete` without an offer, which would go to the earlier call |
| Index each leg by its callee tags | Chosen. It fails if the relay never saw the tag, as when the answer had no SDP |
| Give an unknown tag its own leg, and let the controller's node link it | Chosen for that remainder. The controller sees the SIP, so it decides both cases |

A `delete` with a Via branch that no offer had is either a failed fork or a BYE. Ending the session loses the rest of a call, and
keeping it only makes the media timeout end the call, so the session is kept.

## Links

The earlier search returned a parent or nothing, and nothing meant two dumps without a gap, except for a reused Call-ID. It now
returns the candidates that it could not eliminate. They get a gap, which is void if the leg joins their call later. The same
mechanism replaced a special case: after a signaling loss, an unanswered parent is only a candidate until it has another message.

With SIPp's client and server on one address, every INVITE looked like the forwarded copy of a ringing call with the same constant
SDP. A recording of 1,300 calls at 60 calls/s gave 10 dumps. Comparing sockets instead of hosts gives 1,300.

A call that passed an SBC twice was split because the SBC's two candidates were linked on another node, whose report arrived
after the next INVITE. Linking the returning INVITE by its header at the SBC would have been immediate, but lets an outside peer
join any call whose Call-ID it knows. Waiting for the report costs nothing.

## A full leg table

Shedding alone does not bound the table, because a shed call has a leg too. Refusing the leg instead turns each later message of
the call into a signaling loss for the whole node. Shed legs are therefore evicted, oldest first, and leave an entry of their id,
without which a late 200 OK would be admitted as a call whose start was missed. A shed leg with negotiated media on the node is
never evicted, because its bindings keep that media out of other calls.

On a live cluster, 525,000 INVITEs at 10,000 per second got only 100 Trying. The proxy admitted 370,741 calls, shed the rest and
named the table in its status. It used 1.3 GiB and each index node 0.5 GiB. Of 40 sampled calls after the burst, 36 were
`not_captured`, and 4 were exact and sealed within 45 s.

## Signaling that is recognized but not read

This page first listed every TLS leg and TLS rejection without a header as undecidable. The two executions did have equal captures, but
the second needs TLS records on the SIP port during the call's setup, which an ordinary gateway does not have. So a gap is wrong only on
a node that has SIP over TLS and no HEP, where other calls are missing anyway. The node keeps three times: of the last such record sent,
the last received, and the last H.248 message.

Inflating compressed WebSocket messages was not built. Each message refers to the previous 32 KiB, so a connection that is older than
the capture cannot be read, and the gap is needed in any case.

Beyond 1,024 calls with one Call-ID and From tag in 40 s, the oldest was forgotten and its late messages went to the present call.
Withholding messages with unknown tags would not catch a late INVITE, which looks like a new call. The further calls are shed instead.

Multicast keeps its gap. A binding would have to reach every node that joins the group, and paging groups are shared by calls.

## What the packets cannot decide

Each row has two executions with equal captures. A gap would be true in the first, but it would then be in the dump of every
ordinary call of the second kind, on which "no gap" must keep its meaning.

| Limit | First execution | Second execution |
|---|---|---|
| A B2BUA that leaves no link gives two calls | It receives call A, and continues it with a new Call-ID, tags, SDP and numbers, and with media of which it [copies nothing](media-links.md) | It answers A with an announcement, and places an unrelated call at the same time, with the same bytes |
| A TLS hop on another port than 5061, without a header or relay evidence, has no gap | A B2BUA continues a plain call over TLS | A gateway ends the call, after an HTTPS routing query of the same size. Ciphertext does not distinguish them |
| With an equal Call-ID and both tags equal, a late request belongs to the new call | A request of the first call is delayed until the second is answered | The same bytes are sent for the second call. The receiver, too, applies them to it |
