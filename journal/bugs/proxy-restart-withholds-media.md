# Calls behind NAT lost media after the proxy's sniffer was away for a minute

**Found by** the history tester, a model. 2,426 of 108,109 observations stayed in `ambiguous` gaps.

**Cause.** The relay removed idle streams while the bindings for their time were still missing, and then lacked the evidence
to attribute their neighbors.

**Fix.** A stream is retained for up to 5 minutes while a source of bindings is silent. The reproducer now lacks no
observation.

**Test.** `MissingEvidenceTest.CallsBehindNatOnOnePortAreExactAfterTheProxyWasAwayForAMinute`.

**Cost.** Retained streams may use a quarter of the stream table.
