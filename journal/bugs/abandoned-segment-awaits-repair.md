# An empty segment awaited repair for good

**Found by** the simulation, in the plan `first_copy_missing_after_blackout`. Status never became healthy again.

**Cause.** The catalog write of a new segment failed, but had reached one replica. One of the two holders was then destroyed, so
no auditor could establish that the segment had no data.

**Fix.** The writer closes such entries with size 0 once the index answers.

**Test.** `StoreRecoveryTest.WriterClosesASegmentWhoseFailedCatalogWriteWasApplied`, and that plan.

**Cost.** An empty catalog entry for each failed attempt, until the retention ends. A writer that restarts forgets them.
