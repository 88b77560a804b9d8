# Late HEP copies gave healthy calls `no_audio`

**Found by** a model that tested late HEP, on a call whose media was withheld. Any call whose BYE was copied 5 s late had it too.

**Cause.** The talk time was that of the copies' capture, so it lasted beyond the media and its gap.

**Fix.** A leg's record has the delay of its last message. The findings use the send times if that leaves less talk time without
RTP or a gap. Always using them would be wrong with a slow HEP clock.

**Test.** `tests/integration/test_late_hep_findings.py` and `test_audio_that_late_copies_withhold_is_no_finding`.

**Cost.** A field in `LegRecord`. A stall that delays only the copy of a hold is not corrected.
