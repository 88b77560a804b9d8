# A WebSocket frame with a separate header was not copied

**Found by** the connectors tester, a model. The first INVITE of a connection was missing if its client wrote the frame header and
the payload separately. Before this fix, the unreleased code already gave that call a gap.

**Cause.** The hook needed the mask and four bytes of payload in one segment.

**Fix.** A segment that is exactly a masked frame header starts the copying of its connection. A first fragment of under 126
bytes, and a first message whose segments are reordered, are still skipped; the tester saw gaps for both.

**Test.** `SegmentationTest.WebSocketPayloadAfterASeparateHeaderIsCopied`.

**Cost.** Other WebSocket clients that write headers separately are copied to the signaling ring.
