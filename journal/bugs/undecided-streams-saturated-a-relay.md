# Undecided streams saturated a relay

**Found by** a tester (a model), on 64 machines. After its first start under live traffic, a relay with 2,000 calls shed 13,797 calls and fell 185 s behind.
A few hundred calls on one port, and a loss of signaling on a proxy, had the same effect.

**Cause.** Every range without an owner was evaluated each second for up to 5 minutes, and every deferred track was moved each second. Each evaluation sorted all
streams of its ports with two table lookups per comparison. On a shared address, each call also added a range to every undecided stream. Nothing bounded this work.

**Fix.** Ranges and tracks have due times, and repeated evaluations have a budget. See [the design](../evaluation-schedule.md).

**Test.** `EvaluationCostTest.*` and `DeferredTracksTest.StoredTrackIsReadOnlyWhenItsVerdictChanges`, which count work.

**Cost.** Evidence that no event announces takes up to 16 s to have an effect, instead of 1 s. A backlog of bindings is applied at about 15,000 ranges per second.
