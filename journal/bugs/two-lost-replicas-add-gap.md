# A complete call gains a gap if two of its replicas are lost just after its seal

**Found by** a simulation sweep, seed 9100421, as `changed_dump`. Open. The call's packets stay the same.

**Cause.** The third replica knows only up to what time it had copied everything from the other two. A call that was sealed after that time may have had a record on those two alone, so it gets
the gap `index_rows_lost`.

**Option considered**, not built. A seal with a digest of the call's records would show that the remaining replica has all that the seal had. It would not show that no later record, which gives a new revision, was lost.

**Test.** `IndexKnownIssueTest.NewlySealedCallGainsAGapIfTwoOfItsReplicasLoseTheirDisks` expects the failure.
