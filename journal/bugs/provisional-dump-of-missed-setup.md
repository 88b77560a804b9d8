# A provisional dump of a call without a captured setup had no gap

**Symptom.** For up to 13 s after a call's first record, its provisional manifest had no gap, also if that record was the BYE.

**Cause.** Gaps are computed up to the last slice that running nodes have published. A call that started later was assumed to have no earlier packets.

**Fix.** The gaps of such a call are computed too, and those that start before that slice's end are listed. The time that the call's nodes have yet to publish counts as captured.
Without that, a call that rang through a proxy for over 13 s had a `signaling_outage` gap on all nodes, which the test of this fix found in the old code too.

**Tests.** `ProvisionalTest.CallWhoseByeIsItsFirstRecordHasAGapAtOnce`, and `UnsealedCall`.
