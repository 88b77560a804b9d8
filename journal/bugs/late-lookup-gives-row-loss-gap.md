# A lookup shortly before the loss of two index replicas gives an old call a gap

- **Found by** the simulation: seed 20 of `ordinary_calls.json`.
- **Symptom.** A call was sealed on the timeout, and became complete when its proxy caught up. A lookup noticed that 4 s before two index nodes were destroyed.
  The call then had the gap `index_rows_lost`.
- **Cause.** The seal records the time of that lookup as the time of the call's last write, and the remaining replica cannot vouch for its last seconds.
- **Fix.** Such a seal also records the revision. A call that still has this revision has lost none of those records.
- **Test.** That seed, and `RecoveryTest.CallThatWasSealedOnTheTimeoutHasNoGapIfALookupHasSeenItsLaterRecords`.
- **Cost.** 18 bytes in each seal of a call that was sealed on the timeout, and a new seal record for each of its revisions that a lookup sees.
