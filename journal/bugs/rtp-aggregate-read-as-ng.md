# An RTP aggregate that resembled ng control was not split

Found by the signaling tester, a model.

**Symptom.** 8 of 30,000 GSO aggregates were in the dumps as oversized frames.

**Cause.** Any bytes before a space and a brace counted as an ng cookie, so the aggregate was taken for one datagram.

**Fix.** A cookie is printable ASCII.

**Test.** `SegmentationTest.RtpAggregateThatResemblesNgIsSplit`.

**Cost.** None.
