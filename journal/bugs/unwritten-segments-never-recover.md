# Segments without any data kept the cluster unhealthy

**Found by** the simulation, in seeds 9100635 and 6019231.

**Cause.** In the first, a writer died before its first stripe, and one of three holders was destroyed. The auditor waited for
that holder, because it might have had data. In the second, index nodes applied writes for 4 hours but could not answer. Each
attempt to open a segment left an entry, and one audit then updated 10,000 of them in sequence.

**Fix.** A segment has size 0 if two holders have no chunk, all others are decommissioned, and its entry has no acknowledged size.
The size still grows if a holder returns with data. After 8 failed entries, a writer writes another only if the index has just
answered a read.

**Test.** `StoreRecoveryTest.UnwrittenSegmentOfADestroyedAndDecommissionedHolderRecovers` and
`LongOutageOfTheCatalogsResponsesLeavesFewEntries`.

**Cost.** One more read for the first segments after a long index outage.
