# The next call's early media entered a dump while a proxy was silent

**Found by** a tester (a model). A gateway kept its SSRC and numbering from call to call, and the second call's proxy was paused for 9 s, which outlasts the cut of a slice.

**Cause.** A range got its owner once, at its start. Only a binding could divide it, so the packets after the call's end kept that owner while the next binding was missing.

**Fix.** 1.3 s after each slice, RTP that has outlasted its call is checked against the watermarks of that slice, and loses its verdict if one is missing. If the call's own proxy is silent, its end is
unknown, and the end of the opposite direction stands for it. Withholding every running stream of a silent proxy was rejected: one failed proxy would have cost all its calls their media.

**Test.** `SilentProxyTest.*`, for a delay and a loss on either proxy, and `HandoverTest.StaleSenderStaysInItsCallOnceASilentProxyHasReturned`.

**Cost.** A stale sender is withheld while a proxy that could use its node is silent, and for good where that proxy lost signaling. A node with a stale sender asks idle proxies for one watermark per slice.

**Not fixed.** The packets stay in the first call if they end within 0.2 s of it, or if its own proxy is silent and it had no opposite stream.

**A wrong attempt.** When the proxy returned, the relay's expectation for a deferred copy was published before the receiver's receipt, which briefly gave a sealed call a `binding_not_delivered` gap. Receipts for
all candidates of a withheld range ended that, but made the receiver a node of each, so its outages gave them gaps. Only the call that the sender had before now gets one.
