# After an outage, a message with an ended call's Call-ID and both tags can go to the wrong call

**Found by** a developer, a model, as the remainder of [late-request-revives-deleted-call](late-request-revives-deleted-call.md).
A late ACK or INVITE response was listed as a call, even after a deletion. A new call between devices with constant tags joined the ended one.

**Cause.** The index decided by the method of the first message alone.

**Fix.** It also compares the [transaction keys](missed-invite-after-call-without-bye.md). A single ACK, or a response with a known branch, is of the ended
call. An INVITE response or a BYE with a known CSeq and another branch starts a new one, as does a setup that continues with an ACK or a BYE.

**Tests.** `MissedInviteDeletionTest`, and `LateMessageStaysInItsCall` and `CallThatRepeatsBothTagsHasOtherBranches` in `MissedSignalingTest`.

**Cost.** A late answer that the caller acknowledges is listed as a call, because a device with a constant branch sends the same packets.

**No capture decides the rest.** The bracketed messages are missed, and all have the same tags:

| Execution | Messages | Dumps |
|---|---|---|
| Two calls | INVITE, 200, ACK, [BYE, INVITE, 200, ACK], BYE | 2 |
| One call | INVITE, 200, ACK, [nothing], BYE | 1 |

If the first BYE was captured, a request with a higher CSeq is likewise either late or of a new call.

**Since [instances](../call-instances.md).** A repeated answer has a known transaction and stays in its call, also with an ACK. An accepted new request after the BYE is a related call. `InstanceDeletionTest` has both. Only a missed BYE followed by a missed setup still joins two calls, inside the gap of that outage, whose message says so.
Unless two RTP senders span the outage, the manifest then has `may_include_other_call`, and `delete` is refused without its option (`ManifestStatesThatAnOutageCanHideAByeAndTheSetupOfACallWithBothTags`).
