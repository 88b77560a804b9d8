# The hook missed a WebSocket connection's first INVITE

Found by the signaling tester, a model.

**Symptom.** The dump lacked an INVITE that followed a pong in its segment, or whose frame header was divided.

**Cause.** The hook recognized a masked frame only at the start of a segment, and a lone header only if it was whole.

**Fix.** It skips up to four control frames, and accepts any start of a header.

**Test.** `SegmentationTest.WebSocketMessageAfterAPongIsCopied` and `WebSocketPayloadAfterAPartOfItsHeaderIsCopied`.

**Cost.** Any other connection with the one-byte segment 0x81 or 0x82 is copied for up to 2 MiB.
