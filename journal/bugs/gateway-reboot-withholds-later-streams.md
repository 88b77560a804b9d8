# After a gateway's short outage, later streams of its calls are withheld (open)

Found by a tester of the fixes, a model. A regression of 81cf835.

**Symptom.** A call came through a proxy without Record-Route. The gateway's sniffer missed 3.5 s, and the parties changed their SSRC 8 s later.
All later audio was missing, inside gaps.

**Cause.** The proxy's binding no longer confirmed the call, and the gateway's needs coverage without a hole since its start.

**Attempt.** 09ffd75 counted the proxy's binding again if the call's media ran until the stream's start. Another tester, a model, showed that a stale sender
then gave its call up to 200 packets of the port's next call. That is worse than the gap, so it was undone. The later BYE could release the stream, but a binding's
end does not state whether a BYE or a timeout caused it.

**Test.** `DirectDialogKnownIssueTest`, two expected failures.
