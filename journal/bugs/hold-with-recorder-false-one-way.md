# hold-with-recorder-false-one-way

Found by the audio tester, a model, as a regression of `held-leg-hides-one-way-audio`. A hold gave `one_way_audio` if
a recorder had a sendrecv leg.

**Cause.** The recorder counted as the caller's partner while the callee held.

**Fix.** A leg that only receives, beside another callee of its B2BUA that talks and stays until its end, is a
recording leg.

**Test.** `SendrecvRecorderDoesNotReplaceAHeldParty` in `tests/unit/findings`.

**Cost.** A conference participant that never sends RTP is also marked as a recorder.
