# After a restore, calls in moved segments were unreadable

**Found by** a developer, a model, by reading. docs/backup.md listed it as an exception.

**Cause.** A restored catalog entry names the holders at the time of the backup. If repair had since replaced more of them than the
segment has parity chunks, nothing knew where the chunks were, although they still existed.

**Fix.** For an unreadable segment, the auditor asks all reachable store nodes for the missing chunks. It lists those that it finds as
copies, which the existing promotion turns into holders. The former holders stay listed until the chunks are verified.

**Test.** `StoreRepairTest.FindsTheChunksThatMovedAfterARestoredCatalogEntry`, for closed and open entries.

**Cost.** While segments are unreadable, each audit sends one more request to every store node, for up to 128 closed segments.

**An entry that was open at the backup.** Until its write deadline, a new holder compared its chunk with the former holder's. If it had one
stripe, as for a kept call, an absent chunk passed for a replacement, and the holder deleted its own. It now deletes nothing for an open entry
or an absent replacement. The test is `StoreRepairTest.KeepsTheMovedChunksOfAnOpenEntryWhoseFormerHoldersAreActive`.

**Not covered.** Store nodes of release 0.3.0 are not searched.
