# Late HEP copies gave a call's outgoing leg to the previous call with its Call-ID

Found by the last tester, a model.

**Symptom.** A B2BUA receives two calls over TLS with one Call-ID and From tag. The second call's HEP copies are 28 s late. Its
outgoing leg and all its audio were in the first call's dump, with no gap.

**Cause.** There were three. The index divided the uses of a LegId at the capture time of the INVITE's copy, so the second call's
earlier media belonged to the first. The seal of a child named the use of its parent's LegId at the child's start, which can
precede the parent. And if the first call's BYE was missing or late too, the node itself linked the leg to it.

**Fix.** A LegRecord states how late its first copy was, and the index divides there. That time reaches into the previous call
only if a child that was captured on time confirms it, because it can be from a slow clock. A seal names the use that its link
names. A link to an answered or visibly late parent from HEP waits for a later copy, or for 30 s.

**Test.** `test_late_copies_keep_calls_with_one_call_id_apart` in test_split_late_hep.py, and
`SealOfALegThatPrecedesItsParentKeepsItOutOfThePreviousCall`.

**Cost.** A new field of LegRecord, which release 0.3.0 ignores. A leg that joins an answered call on a TLS hop is a separate call
with gaps for up to 30 s.
