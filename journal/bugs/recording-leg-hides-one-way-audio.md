# recording-leg-hides-one-way-audio

Found by the page tester, a model. A linked SIPREC leg turned all audio findings off, and put the callee on the caller's
channel.

**Cause.** A leg that is never two-way counted as a hold of the whole call, and the copies for the recorder as the
caller's audio.

**Fix.** `is_recording_leg` recognizes such a leg. Its holds and hops are ignored in findings, audio and digits.

**Test.** `RecordingLegIsNoHoldAndNoPartysAudio` and `CopyForARecorderIsNotForwarding` in `tests/unit/findings`, and
`OmitsTheCopyForARecorder` in `tests/unit/dump`.

**Cost.** None. A recorder in a separate call is [still open](unlinked-recorder-hides-unforwarded-audio.md).
