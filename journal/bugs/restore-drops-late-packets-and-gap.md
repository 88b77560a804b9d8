# A restore lost a call's late packets together with their gap

**Found by** the operator tester, a model. 8 of 40 calls that were sealed during a partition and completed after the backup lacked
packets without a gap.

**Cause.** A loss counted only up to a call's seal. The node's later coverage survived on another index node, and closed the gap.

**Fix.** For a call that was sealed on the timeout, a loss counts until a read first found the present coverage, and that read
records its time in the seal. The first attempt counted every later loss. The simulation then showed complete calls that gained a
gap when two replicas were destroyed.

**Test.** `RecoveryTest.CallThatWasSealedOnTheTimeoutHasAGapIfItsLaterRecordsMayBeLost`.

**Cost.** One more write at the first lookup after such a call is completed. If nobody looked it up before a loss, it has the gap
`index_rows_lost` although it may be complete.
