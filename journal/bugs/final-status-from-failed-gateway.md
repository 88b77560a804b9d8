# `final_status` was that of a failed attempt

**Found by** the fleet tester, a model. 2 of 18 unanswered failover calls reported a gateway's 503, although the caller got 486.

**Cause.** The node with the earliest start counted as nearest to the caller, and a clock error exceeds an INVITE's transit time.

**Fix.** A node whose first hop is a later hop of another node never takes precedence, and the node that originated a leg does.

**Test.** `ManifestTest.FinalStatusIsTheCallersAlsoIfTheClockOfAFailedGatewayIsBehind`.

**Cost.** None.
