# Missed signaling moved media to a node that got no gap

Found by the history tester, a model.

**Symptom.** A call's only SIP node missed a re-INVITE that moved the media to a further node. 198 of 305 observations were in no dump and no gap. So were
the early media of a missed 183, and a leg that a B2BUA started after the answer.

**Cause.** Every sniffer got a gap only if a forwarding node missed the setup. Otherwise only the call's known nodes did.

**Fix.** A missed SDP or INVITE can name any node, so every `signaling_outage` gap for hidden messages is on all sniffers. The tester's sweep then
still failed if the outage also hid the BYE: the call ended at its last packet, just before the outage. Outages now count until 30 s after such an end.

**Test.** `ManifestTest.ProxyOutageAfterTheAnswerMayHideMediaOrALegOnAnyNode`. It replaces a test that required the wrong answer.
`OutageAfterTheLastCapturedPacketMayHideAReinvite` has the second case.

**Cost.** The manifest of such a call has one gap for each sniffer.
