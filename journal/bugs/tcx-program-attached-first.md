# A later tcx program hid all traffic

**Found by** the capture tester, a model. On release 0.3.0, five calls lacked 5,140 of 7,425 packets with no gap.

**Cause.** Verification checked that the hook was in the chain, but not its position.

**Fix.** Already in the unreleased code: the hook returns to first position, and the time since the previous verification is a
loss.

**Test.** `AttachmentTest.RegainsFirstPositionAndReportsTheHiddenTime`.

**Cost.** Not measured.
