# After a gateway's short outage, later streams of its calls were withheld

Found by a tester of the fixes, a model. A regression of 81cf835.

**Symptom.** A call came through a proxy without Record-Route. The gateway's sniffer missed 3.5 s, and the parties changed their SSRC 8 s later.
All later audio was missing, inside gaps.

**Cause.** The proxy's binding no longer confirmed the call, and the gateway's needs coverage without a hole since its start.

**Attempt.** 09ffd75 counted the proxy's binding again if the call's media ran until the stream's start. Another tester, a model, showed that a stale sender
then gave its call up to 200 packets of the port's next call. That is worse than the gap, so it was undone.

**Fix.** The end of a binding states whether a message caused it. That end confirms an earlier stream if the call's RTP ran in both directions after the hole,
the coverage is complete from then until the end, and no other RTP preceded the stream. The end must follow the hole by 5 s, or it can be a retransmitted BYE.

**Test.** The `ByeConfirms...` tests of `DirectDialogTest`, and the two that follow them for a stale sender and a retransmitted BYE.

**Cost.** A field in peer updates and checkpoints. The stream joins its call only at the BYE.

**Still open.** With RTP in one direction or none after the outage, the stream stays withheld. The captures equal those in which the outage hid a re-INVITE that
moved the call, and the setup of the next call on its addresses. `ByeConfirmsAStreamWithoutEarlierMediaAfterAGatewayOutage` is the expected failure.
