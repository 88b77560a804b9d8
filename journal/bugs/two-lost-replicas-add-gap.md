# A complete call gains a gap if two of its replicas are lost just after its seal

**Found by** a simulation sweep, seed 9100421, as `changed_dump`. The call's packets stay the same.

**Cause.** The third replica knows only up to what time it had copied everything from the other two. A call that was sealed after that time may have had a record on those two alone, so it gets
the gap `index_rows_lost`.

**Fix.** The root leg's seal has the revision of its manifest. If the call was sealed with all its coverage and the remaining records give that revision, it
gets no gap. A record that arrived after the seal can be lost too, and no remaining row shows when coverage was published. Every call that was sealed before
the end of the loss therefore lists `index_rows_lost` as a [possible gap](../possible-gaps.md).

**Test.** `LostShardTest.CallThatWasJustSealedGainsNoGapIfTwoOfItsReplicasLoseTheirDisks` and `RecordAfterTheSealThatOnlyTwoLostReplicasHadIsInAPossibleGap`.

**Cost.** 18 bytes per call.

**No fix is possible** for a call that was not yet sealed. In one execution a node wrote a further record to the two lost replicas, and its coverage to all three.
In another it wrote only the coverage. The remaining replica is the same in both, and the first needs the gap.
`IndexKnownIssueTest.UnsealedCallGainsAGapIfTwoOfItsReplicasLoseTheirDisks` expects that failure.
