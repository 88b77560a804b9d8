# A takeover just after a checkpoint left false gaps

Found by the fleet tester, a model.

**Symptom.** 40 of 1,513 complete calls kept an `ambiguous` gap.

**Cause.** The mirror's copy of the log ended before the verdicts of the slice ahead of the checkpoint, so it reported final gaps.
The owner had the verdicts in time, never deferred those tracks, and so never voided the gaps.

**Fix.** A fragment voids the gap key of each stream whose verdict came after the end of the slice.

**Test.** `ReplayEquivalence.OwnerVoidsGapOfLogCopyThatEndsBeforeVerdict`.

**Cost.** 9 bytes in the index for about one stream in five.
