# A failback during ringing lost the relay's offer with no gap

**Found by** the history tester, a model. The offers of 3 of 6 calls reached a standby whose sniffer was down, and the address then returned
to the first relay, which had kept its registration. The standby's copies were in no gap.

**Cause.** No registration changed and the standby had no packets, so only missing media could give a gap on it.

**Fix.** A relay whose first command of a call is an answer or a deletion, or follows a binding of its own port, knows that another
owner got the offer. It expects the other owners without an alternative, so their outages are gaps.

**Test.** `SharedRelayAddressTest`.

**Cost.** With three owners, the uninvolved one's outages are gaps too.
