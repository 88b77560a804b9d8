# A call with a missed INVITE joined the previous call

**Found by** a developer, a model, as the remainder of [deletion-erases-call-without-invite](deletion-erases-call-without-invite.md).
If a call had no captured BYE, the next one with its Call-ID and From tag joined it, and `delete` erased both.

A test that puts an outage over each range of the two calls' messages then showed the whole kind. Of 106,000 runs, 31,000 had a foreign packet:

- A sniffer that still had the first leg added the second call to it.
- The index did the same within 37 s of a BYE, after a rejected call, and if the second call began at a request of its callee.
- An INVITE joined a leg that had begun at an ACK, or whose answer only another node had seen.
- A relay's session of the second call went to the first, or became a third call.
- Deleting a call that was known only by its callee's tag erased the next call.

**Cause.** The records had no identifiers of a call until its BYE, and only the index compared them.

**Fix.** A leg publishes all its callee tags, and a key for each INVITE and BYE: the hop, the CSeq and the branch of the last Via.
The sniffer, the index and a tombstone all decide with `is_other_call`. After a loss, an unknown tag is another call, and so is a known
CSeq with another branch. Where a sniffer cannot tell a retry from another call, it starts separate records, and the index decides.
Records of earlier releases keep their rule, because they lack these identifiers: `KnownIssueCallWithAMissedInviteIsErasedWithACallWithoutABye` expects that failure.

**Tests.** `MissedSignalingTest` and `MissedInviteDeletionTest`.

**Cost.** About 45 bytes in a proxy's LegRecord and in a tombstone, and 100 bytes per leg in memory. Speed was not measured. A call is split in two,
both with gaps, if an outage hides a retry and the dialog reappears over 37 s after the rejection, or hides a second answer that is over 2 s late.

**What no capture decides** is in [outage-hides-outcome-and-next-invite](outage-hides-outcome-and-next-invite.md) and
[repeated-dialog-after-outage](repeated-dialog-after-outage.md).

**Since [instances](../call-instances.md).** A new record joins a call without identifiers only if the two overlap: `InstanceDeletionTest.CallWithAMissedInviteSurvivesACallWithoutIdentifiersOrABye`.
