# A deleted call was `unavailable` after a loss, although its tombstone survived

**Found by** a model that tightened the simulation's checks, with seed 129.

**Cause.** `confirm_absence` looked for a tombstone only in the first row of the Call-ID, which has one row per From tag.

**Fix.** It reads the same rows as the lookup.

**Tests.** `LostShardTest.DeletedCallIsNotFoundIfItsTombstoneIsNotInTheFirstRowOfItsCallId`. After two replicas are destroyed, the
simulation no longer accepts `unavailable` for a retained call that was found before.

**Cost.** Up to 200 rows instead of one, in a lookup that finds nothing in a shard with a loss.
