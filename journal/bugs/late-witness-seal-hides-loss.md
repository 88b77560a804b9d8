# A seal between a loss and its record suppressed `index_rows_lost`

**Found by** the storage tester, a model. No release had this bug; it came with the [late witnesses](all-replicas-old-disks.md). Other gaps still covered the lost packets.

**Cause.** A seal with the present revision counted as proof that nothing was lost. That assumed that a loss is recorded before any further seal.

**Fix.** A seal vouches only for the losses that ended after it.

**Test.** `LostShardTest.SealAfterALossThatIsRecordedLateHidesNoGap`.

**Cost.** None.
