# A store node with a failed disk was healthy

**Found by** the fleet tester, a model. Its closed segments were not repaired, and two further stops made 15 of 19 calls
unreadable.

**Cause.** A holder answers audits from memory, and a failed read or write marked only its own chunk.

**Fix.** Every 10 s a node reads the start of one chunk, and continues while reads fail. Read errors and a failed write raise
`store_failed` until the disk works again.

**Test.** `StoreStallTest.ReportsAFailedDiskAndRebuildsItsClosedSegments`.

**Cost.** One small read per node every 10 s. A short failure of all I/O makes the node verify all its chunks.
