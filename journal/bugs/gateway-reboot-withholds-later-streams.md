# After a gateway's short outage, later streams of its calls were withheld

Found by a tester of the fixes, a model. A regression of 81cf835.

**Symptom.** A call came through a proxy without Record-Route. The gateway's sniffer missed 3.5 s, and the parties changed their SSRC 8 s later.
All later audio was missing, inside gaps.

**Cause.** The proxy's binding no longer confirmed the call, and the gateway's needs coverage without a hole since its start.

**Fix.** The proxy's binding counts again if a node on the route covers the 3 s before the stream, and the call's media ran until its start.
Earlier RTP on the flow that is not the call's prevents this, because the call's media can then be a stale sender's.

**Test.** `DirectDialogTest.SsrcChangeAfterAGatewayOutageIsAttributed`.

**Cost.** One more pass over the address's streams while the gateway's coverage is incomplete.
