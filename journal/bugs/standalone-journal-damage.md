# A damaged journal batch gave a short dump without a gap

**Found by** the contracts tester, a model. 1 of 20 calls lacked packets.

**Cause.** Replay treated damage in the middle of a file as a torn append, and relied on peers that a standalone node lacks.

**Fix.** Replay searches for the next intact frame. If there is one, a standalone node records a loss for the time of that file.

**Test.** `RecoveryTest.StandaloneNodeReportsACorruptJournalButNoTornOne`.

**Cost.** Every call that was unsealed then has a gap, and unknown Call-IDs are `unavailable` for one retention period.
