# RTCP was discarded after a long partition

**Found by** the capture tester, a model. After a partition of 85 s, 60 of 60 RTCP packets were in no dump and no gap.
Attribution by elimination later gave them `ambiguous` gaps, but still withheld them.

**Cause.** The delayed bindings arrive at once. RTCP that began before its RTP was evaluated first, found that RTP without an
owner, and became final, because no source was silent any more.

**Fix.** A range without an owner gets three evaluations after a silence before it can become final. That covers RTCP, its
RTP, and the forwarded copy on which that depends.

**Test.** `MissingEvidenceTest.RtcpThatPrecedesItsRtpIsAddedAfterALongPartition`.

**Cost.** Two more evaluations of each such range.

## With a relay port that is in no SDP

The reproducer's `--hidden-side` variant lost one whole direction, in `ambiguous` gaps, even without the partition. A rule for
transcoders withheld the relay's output while a stream without an owner arrived on that port. But the output was an exact copy
of that stream, which gets its owner from the output. The rule now ignores such an input. The test is
`MissingEvidenceTest.MediaOnAPortThatIsInNoSdpIsAddedAfterALongPartition`.
