# The gap for skipped TCP segments started after them

**Found by** the capture tester, a model. An INFO after the last 20,000 bytes of a body was missing, and the gap started 5 s
later.

**Cause.** The hook counts the drop when the connection proves to carry signaling, and the process raised its time to the previous
poll.

**Fix.** The loss starts at the last skipped segment. That cannot change a slice that is already published, so in the 32 s after
an attachment the hook also copies unsearched segments that end in text.

**Test.** `SegmentationTest.MessageAfterTheEndOfALargeBodyIsCopied` and `LossStartsAtTheSkippedSegment`.

**Cost.** A bulk transfer of text can overflow the unmatched ring in those 32 s; not measured.
