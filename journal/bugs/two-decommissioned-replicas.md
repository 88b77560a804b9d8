# Decommissioning two dead replicas lost writes in silence

**Found by** a model that reviewed the manual. Lookups did not say that writes could be missing.

**Cause.** Nothing recorded what the third replica had missed.

**Fix.** Each replica saves the time up to which it has compared each shard with a current peer. If both others lose their disks,
the rest is recorded as a loss.

**Test.** `RecoveryTest.DecommissioningTwoDeadReplicasReportsWhatTheThirdMissed`.

**Cost.** The move waits until both have been silent for 30 s. Unknown Call-IDs in those shards are `unavailable` for one
retention period, even if nothing was lost.
