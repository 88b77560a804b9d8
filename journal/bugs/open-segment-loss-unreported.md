# The loss of an open segment's end went unreported

**Found by** the second operator tester, a model. The open chunk of a stopped standalone node was truncated or removed. Sealed
calls were unreadable, and status had no alert.

**Cause.** The size of an open segment was inferred from its chunks alone.

**Fix.** A writer already rewrote its entry every 20 s, which is less than the time to a seal. The entry now has the acknowledged
size, and audits take it as a lower bound.

**Test.** `StoreRecoveryTest.StandaloneNodeReportsATruncatedOrMissingOpenChunk`.

**Cost.** One field in `Segment`. Replicas store a changed row per writer every 20 s.
