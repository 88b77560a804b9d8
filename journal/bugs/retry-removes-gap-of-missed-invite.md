# A missed INVITE had no gap if its retry reached another node

- **Found by** a tester of the fixes, a model.
- **Symptom.** A proxy's sniffer missed an INVITE and its 183, and captured the 503 and a retry to a gateway 9 s later. The dump lacked 4 packets, with no gap.
- **Cause.** An outage that long before the first packet counted only if no node had captured an INVITE.
- **Fix.** It also counts if the node with the call's first message has missed its INVITE.
- **Test.** `ManifestTest.RetryToAnotherNodeKeepsTheGapOfAMissedInvite`.
- **Cost.** Such a call has gaps for any outage of that node within the ringing timeout before its first packet.
