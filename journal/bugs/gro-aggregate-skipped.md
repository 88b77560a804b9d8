# An aggregate that started with OPTIONS was skipped whole

**Found by** the sniffer tester, a model. With UDP GRO, 10 of 10 dumps lacked a BYE that followed a keep-alive, with no gap.

**Cause.** The hook classified the aggregate by its first message.

**Fix.** It skips no aggregate of SIP.

**Test.** `SegmentationTest.AggregateThatStartsWithOptionsIsCopied`.

**Cost.** A REGISTER flood that GRO merges reaches the signaling ring.
