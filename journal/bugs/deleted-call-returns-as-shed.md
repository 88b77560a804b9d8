# A deleted call whose start was missed returned as `not_captured`

**Found by** the simulation, with the plan `parent_of_rejected_leg_is_shed` and seed 30850. The call returned with its numbers.

**Cause.** The call was sealed and deleted before its proxy's refusal reached the index. That record is 5 s older than the tombstone, and a
refusal has no later message that could show the call to be in progress.

**Fix.** A tombstone records that its leg's start was missed. The last earlier use of that Call-ID and From tag is then deleted too, if it has no end
and no seal. Without the deletion, both would have been one call.

**Test.** `DeletionTest.LateRefusalBelongsToADeletedCallOnlyIfItsStartWasMissed`.

**Cost.** One field in `DeletionRecord`.
