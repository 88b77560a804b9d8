# audio-constant-timestamp

Found by the page tester, a model. A stream with a constant RTP timestamp gave 0.24 of its 6 s in the WAV.

**Cause.** Each packet overwrote the previous one.

**Fix.** A new packet with the same timestamp follows the previous one.

**Test.** `KeepsAudioWithAConstantTimestamp` in `tests/unit/dump`.

**Cost.** None.
