# A chunk that a rebuild had just adopted could be removed as an orphan

**Found by** the fleet tester, a model, by reading. It was not seen in a run.

**Cause.** If a node already has a longer copy of the chunk that it rebuilds, `install_chunk` keeps that copy. It did not update the copy's
`last_reference`, so an orphan check that had read the old catalog entry removed the chunk just as the auditor listed it.

**Fix.** `install_chunk` updates `last_reference`, which the orphan check tests again directly before the removal. It costs nothing.

**Test.** `ChunkStoreTest.LongerOrphanThatARebuildAdoptsIsReferencedAgain`.
