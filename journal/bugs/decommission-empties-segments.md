# Unreachable decommissioned holders counted as empty

- **Found by** the durability tester, a model.
- **Symptom.** Three store nodes were replaced, and one new node could not reach them for 30 s. 11 of 30 sealed calls were lost, 6 of them kept.
- **Cause.** `SegmentAuditor::recover_size` counted an unreachable holder that was decommissioned, or lacked the store role, as an empty chunk.
- **Fix.** That of [stale-membership-empties-segments](stale-membership-empties-segments.md). The shortcut existed so that dead nodes did not block
  repair, which [repair-waits-for-doubtful-stripe](repair-waits-for-doubtful-stripe.md) now achieves without loss.
- **Test.** `StoreRecoveryTest.WaitsForUnreachableDecommissionedHoldersAndThenEmptiesThem`.
- **Cost.** An open segment whose holders are all destroyed is reported as unreadable until it expires, even if it was empty.
