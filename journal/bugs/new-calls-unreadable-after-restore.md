# Calls that started after a restore could not be downloaded

**Found by** the operator tester, a model. After the loss of all index disks and a restore, new calls were sealed and their
downloads failed.

**Cause.** Writers continued their open segments, whose catalog entries were newer than the backup.

**Fix.** A writer repeats the write of a segment's entry every 20 s, until one succeeds 20 s after it has closed the segment.

**Test.** `StoreRecoveryTest.WriterRestoresTheLostCatalogEntryOfItsSegment`.

**Cost.** One index write per open segment every 20 s. Not measured.
