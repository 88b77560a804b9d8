# A stale and an emptied replica formed a quorum

**Found by** the index tester, a model. On release 0.3.0, deleted calls were downloadable and a revoked token was accepted.

**Cause.** A replica counted after 3 s without one peer, with no proof that it had the writes that it had acknowledged.

**Fix.** Already in the unreleased code: it needs both peers, or write marks that show its disk to be the latest.

**Test.** `StaleQuorumTest` and `OldDiskTest`.

**Cost.** Lookups are `unavailable` until the complete replica returns.
