# Which records of a Call-ID and From tag are one call

The sniffer, the index (`leg_splitting`) and tombstones (`dialog_history`) each divided the messages of one `LegId` among calls, by
separate rules about time. All three joined unless a rule proved reuse, so each new way of missing a message merged two calls, and `delete` erased both.

## The decision

`call_model/reuse.h` is one pure function over enums, and all three call it. It joins only on evidence, and its defaults join nothing. Its third answer,
undecided, lists two calls with `related_calls` and gaps. The sniffer compares its leg with the instance that one message would start, the index a call's
instances with the next one, and a tombstone the identifiers that it stores. Records of releases up to 0.4.0 keep their rules, so their calls keep their packets.

## Options

| Option | Result |
|---|---|
| An instance id in every record, binding and fragment | Not built. Attribution and slicing identify a call by `LegId` and time, and a relay without control traffic cannot name the instance that a proxy chose |
| A `LegId` per instance | Not built. A relay knows only the Call-ID and tags, and nodes that missed the first call would choose different ids |
| Evidence decides, and time ranges carry the result | Chosen. Two uses that overlap on different nodes need [ranges by node](bugs/overlapping-calls-are-one.md) |
| Separate at any unknown tag, also without a loss | Rejected by reasoning: a capture of one direction has an INVITE, an ACK and a BYE, and every call would be split. Without a loss it applies only after the end |
| End the first dialog's bindings when an instance starts | Rejected by reasoning: a second dialog of one call would lose the first one's media. The next instance inherits them instead |

## What the tests showed

`MissedSignalingTest` puts an outage over every range of two calls' messages. It used to omit the ranges that hide an outcome and the next INVITE. With them
and the first version of the rules, 261 runs had foreign packets. `RemovingAnyMessagesMergesNoCalls` draws several outages, and failed 10 of 400 seeds after those were fixed.
The wrong guesses were:

- "No loss since the last message" does not show that a pending INVITE is still pending. The last message can be the ACK of a failure that was missed.
- The end of an attempt without a response is a timeout, 32 s after the last evidence. It extended the time for a retry to 72 s.
- A proxy's open dialog does not show that its next INVITE continues the call. If it did, that proxy would have the transaction.
- Any node of an INVITE's route could join it to the previous call. Only the one nearest to the caller knows the sender.
- A relay's sessions were joined unless 40 s lay between them. A session now needs an instance that saw its offer.
- A relay that knew a late re-INVITE by the callee's tag gave that leg the next call's offer, or kept it as the next call's root.
- A new stream on an open binding has the time of its first packet, which is in the next call's range. An inherited binding gives its own start.

## What no capture decides

Bracketed messages are missed, and `a` and `b` are To tags.

| One call | Two calls | Answer |
|---|---|---|
| INVITE, [200 `a`], ACK `a` | INVITE, [486, ACK, INVITE, 200 `a`], ACK `a` | Two related calls with gaps |
| INVITE, 407, [loss], INVITE | INVITE, 407, [INVITE, 200, BYE], INVITE | The same |
| A dialog, BYE, [loss], a late re-INVITE that is accepted | A dialog, BYE, [INVITE, 200 with the same tag], a re-INVITE | The same. A party that follows RFC 3261 answers the late one with 481, which joins it |
| A server answers, and returns the call from another address over 40 s later | Two concurrent calls of devices with constant identifiers | The same, each with its own packets and end |
| A dialog, [loss], BYE | A dialog, [BYE, INVITE, 200 with the same tag], BYE | One call, with a gap for the outage whose message names this possibility. Separating would split every call that spans an outage |
| A request of the present call | A delayed new request of the previous call with both tags | The present call, as for the receiver. If the first ended under 32 s before the answer, the two list each other in `related_calls`. A gap would make every complete call of such devices inexact |

## The child of a missed redial

A B2BUA that misses a rejection and the next INVITE links the redial's child to the first call, and starts an instance only at its next response. If the child's link
follows the loss, the next instance's INVITE preceded it, so the boundary moves to that link. Without a reported loss, the child must last until that instance.
The link also gave the parent's record a later time, which made it look as if the parent had a message after the loss.

## Cost

A call is listed as two if an outage hides every message that has both its INVITE's branch and its To tag, and no other node has its SIP. A leg
publishes its state again after each later attempt. A record has 3 more bytes, and 11 more in the 4 hours after a loss.

## Splits and deletion

Two of about 60 fixed simulation plans with proxy faults then failed with `deleted_call_returned`: the call was split, and the deletion erased one part.
In one, a retry followed its challenge by 17 ms while a full ring reported a loss. A retry within 0.5 s now joins despite a loss. In the other, a
B2BUA missed the answer of its incoming leg, while a gateway saw the child leg throughout. A child that spans the outage now joins the two instances.

Seed 113993 has no such evidence: only one proxy saw the call, and an outage of 6.5 s lies between its INVITE and its BYE. That is the first row of the table above.

| Option | Result |
|---|---|
| Erase all undecided parts | Rejected: in the other execution, that erases another call irreversibly |
| Refuse without a flag | Rejected: it cannot cover a part that begins after the deletion |
| Erase the named part, and name the others in the answer | Chosen. The answer also says if a call without a BYE can have continued during a gap |

The simulation's client deletes the parts that an answer announces. Any other part is still `deleted_call_returned`.
