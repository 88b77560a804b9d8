# A restore lost a call's late packets together with their gap

**Found by** the operator tester, a model. Calls that were sealed during a partition and completed after the backup lacked packets
without a gap.

**Cause.** A loss counted only up to a call's seal. The node's later coverage survived on another index node, and closed the gap.

**Fix.** Every later loss counts for a call that was sealed on the timeout.

**Test.** `RecoveryTest.CallThatWasSealedOnTheTimeoutHasAGapIfItsLaterRecordsMayBeLost`.

**Cost.** Such a call has the gap `index_rows_lost` after a loss in its shard, even if it is complete.
