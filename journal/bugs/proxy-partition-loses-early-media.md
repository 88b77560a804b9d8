# Media stayed withheld after a proxy's partition of over 60 s

**Found by** the history tester, a model. After a partition of 80 s, 2% of the observations of calls with early media
without SDP stayed in `ambiguous` gaps.

**Cause.** A range stayed provisional while a source with periodic watermarks was silent, and otherwise became final at the age
of 60 s. A proxy sends periodic watermarks neither to a gateway, which derives its own bindings, nor to a relay that it has not used
for 30 s. On a gateway, the early media of an unanswered call lacked only the proxy's watermark, which reopens no range. On an
unused relay, the delayed bindings found the packets released, and gave `late_binding` gaps.

**Fix.** A range also stays provisional, up to the age of 5 minutes, while a node that can forward SIP has not answered the request
for the watermark of the range's start.

**Test.** `IdleProxyPartitionTest`. `FailureTest.LateBindingOfDiscardedMediaGivesGap` required this loss after 90 s. Its scenario
must now give the exact call (`FirstBindingOfAProxyRecoversMediaAfter90Seconds`), and the gap is required after 330 s.

**Cost.** While such a node is away, ranges without an owner are evaluated for 5 minutes instead of 1. Their packets leave the memory
after 25 s, as before.
