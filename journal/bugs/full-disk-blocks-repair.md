# A damaged chunk on a full disk was never rebuilt without a spare failure domain

**Found by** the history tester, a model. A segment on all six nodes was still degraded after 400 s.

**Cause.** The auditor tried a domain that already has a chunk only if it had no other candidate, or the holder had a read error. The full holder refused in every audit.

**Fix.** It also does so after the other candidates if all of them are nearly full.

**Test.** `StoreRepairTest.DamagedChunkOnAFullDiskIsRebuiltInAnotherDomainWithoutASpare`.

**Cost.** The segment has two chunks in one domain until the disk has space.
