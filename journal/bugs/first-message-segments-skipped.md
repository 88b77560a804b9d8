# Parts of a connection's first message were not copied

**Found by** the connectors tester, a model. On a TCP or SCTP port other than 5060, a first message that was cut at a random byte or reordered
lost 1 to 4 segments without a gap, in 12 of 120 live runs.

**Cause.** The hook copied a connection only from the segment that identified it. Without its start, a message has no call to get a gap.

**Fix.** In a connection's first 16 KiB, the hook also copies each segment whose first 64 bytes have a run of text. A WebSocket mask repeats every
four bytes, so masked text is recognized by its high bits. TLS and HTTP end this at once, and a `101` response starts it again. Copying the start
of every connection would be simpler, but would put unrelated TLS and HTTP in the capture log.

**Test.** `SegmentationTest.FirstMessageIsCopiedWithAnyCutAndOrder` and `ClassificationTest.CopiesOnlyTheInitialTextOfAnUnknownConnection`. All 120 live runs
pass. Two assertions of `ClassificationTest` that a short unknown first segment is skipped now expect the unmatched ring, since it can be part of a message.

**Cost.** Up to 16 KiB of each other unencrypted connection reach the unmatched ring and the capture log; not measured under a flood of connections.
