# A held call without a BYE was sealed after 4 hours

**Found by** a model that reviewed release 0.3.0.

**Cause.** Silence never ended a call on hold, although most parties continue their RTCP during a hold.

**Fix.** If the last four slices with packets have no SIP and no RTP, are at most 10 s apart, and an RTCP stream spans them, the call's reports do
not depend on its audio. Then 30 s of captured silence end it as `media_timeout`. If it resumes, the [seal is revoked](../unconfirmed-seals.md).

**Test.** `HeldMediaTest`.

**Cost.** A held call whose parties all stop their reports without signaling is sealed while it continues.

**No fix is possible** for the other held calls. Suppose that a call on hold sends nothing after time t, because its parties send no RTCP, or send it
only with music that ends at t. In one execution both parties lose power at t + 1 s, and in another they resume the call at t + 10 min. The captures
are equal at t + 61 s, when the first needs `sealed` and the second `not_yet_sealed`. The same holds for a call whose media passes no node.
`IndexKnownIssueTest.SilentHeldCallThatEndsWithoutAByeIsNotSealedWithinAMinute` expects that failure.
