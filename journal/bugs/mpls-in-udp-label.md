# MPLS in UDP gave no call if its label looked like text or RTP

**Found by** the connectors tester, a model, with the labels 299,780 and 524,288 to 786,431.

**Cause.** Only the search behind unknown headers decoded this tunnel, and it skips payloads that start like text or RTP.

**Fix.** On port 6635 the search always runs. It needs a valid IP header of the right length, so media on that port stays media. The hook no longer
takes such a datagram for plain RTP, which a mirror port would skip.

**Test.** `FrameTest.MplsInUdpIsDecodedWithAnyLabel` and `ClassificationTest.MplsLabelThatResemblesRtpGoesToTheUnmatchedRing`.

**Cost.** One comparison for each UDP packet.
