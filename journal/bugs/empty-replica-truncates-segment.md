# An empty disk shortened a recovered segment

- **Found by** the storage tester, a model.
- **Symptom.** Two holders of a 1+2 segment were down for 60 s while the third had a new disk. 7 of 20 sealed calls were lost.
- **Cause.** Every audit inferred the size of a `RECOVERED` segment again, and also lowered it. The inference already distrusted a single
  empty disk when this fix was made, but two old disks that agreed still shortened the segment.
- **Fix.** The size never shrinks.
- **Test.** `StoreRecoveryTest.EmptyOrOldDisksDoNotShrinkARecoveredSegment`.
- **Cost.** Suppose that an unacknowledged last stripe is on just enough holders, and one of them is destroyed between the recovery and the
  repair. The segment then counts as unreadable, and is not repaired, although its calls can be fetched.
