# A call with a missed offer lost its media with no gap

**Found by** the capture tester, a model. On a node that had run for 5 hours, 2,940 of 2,958 packets were in no dump and no gap.
The reproducer later passed only because its clock step had become an outage. A unit test with 5 simulated hours still showed the loss
if the answer was missed too, or the peer was behind NAT.

**Cause.** The `start_missed` gap covered only the 2 s before the call. The call itself had a gap only if an outage within 4 hours
explained the missed INVITE, which is always so on a young node.

**Fix.** Without such an outage, `start_missed` covers the ringing time and the whole call on every sniffer, because the offer can
have named any address.

**Test.** `MissedOfferTest`.

**Cost.** Such a call has the gap even if its media was found by the peer's address.
