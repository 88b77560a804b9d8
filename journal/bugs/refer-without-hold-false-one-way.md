# A transfer without a hold gave `media_not_forwarded`

**Found by** the clients tester, a model. A B2BUA played a ringback tone for 8 s while the transferor waited for its NOTIFY. 82 of
480 generated transfers had wrong findings.

**Cause.** The transferor's answered leg counted as a bridge to which the audio must be forwarded.

**Fix.** In a call that a party joins after the answer, a B2BUA that plays a party its own audio is that party's endpoint
meanwhile. All 480 transfers are right.

**Test.** `test_party_without_hold_awaits_a_ringing_target` in `tests/integration/test_transfer_findings.py`.

**Cost.** In such a call, a B2BUA that wrongly keeps playing music gets no `media_not_forwarded` for that party.
