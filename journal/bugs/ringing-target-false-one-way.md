# A transfer target that still rang was blamed for silence

**Found by** the clients tester, a model. Without a ringback tone, a healthy call got `one_way_audio`.

**Cause.** The first leg's answered time counted as talk time while its B2BUA had no other party.

**Fix.** The time in which a leg rings and the waiting party is not bridged is no late start.

**Test.** `test_party_without_hold_awaits_a_ringing_target` in `tests/integration/test_transfer_findings.py`.

**Cost.** None.
