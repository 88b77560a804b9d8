# A deletion refuses a kept call

**Problem.** `delete` erased a kept call without a warning, and nothing showed that it was kept. A loop that erases one person's calls thus broke a legal hold
on the other party.

Checking `is_kept` in the manifest handles a replica that missed the keep, because a lookup merges a quorum. It does not handle a race: a keep copies
blocks for seconds, and can finish between a deletion's check and its tombstones. Both would be confirmed. The index has no compare-and-set.

| Option | Result |
|---|---|
| Tombstones that a keep record voids | Rejected. A replica erases block keys as soon as it has a tombstone |
| A lock in etcd | Rejected. Deleting and keeping work while etcd is down |
| Each side writes to a quorum, and then reads the other's record | Chosen |

A plain deletion writes an intent to the catalog, reads the call, and withdraws the intent if the call is kept. A keep writes its records, and then waits up to
5 s for each intent that names its call to be withdrawn or carried out. Quorums intersect, so one of them sees the other. Each deletion has its own key: with
one key per call, a refused deletion would withdraw the intent of a concurrent one that is proceeding.

An intent has no short timeout. The tombstone of a failed deletion can be on one replica that returns at any time, and a paused API node can resume at any
time. So after a deletion that failed part-way, `keep` exempts the call but answers `unavailable` and says why, until the retention period ends.

That answer was later limited. The intent now has a deadline, after which replicas refuse the deletion's tombstones, so a paused node can no longer write one. After it, a keep
asks every index node, behind an empty write that flushes its queue, and copies any tombstone to a quorum. Then it withdraws the intent, and its last lookup decides. Asking only
the three replicas was rejected: a replaced one can return with the tombstone and get the shard back.

**Test.** `tests/unit/node/kept_call_deletion_test.cpp` bisects the delay between the two requests in the simulator. That test still passed without the intents, because a keep's
last read came after the tombstones. A second test pauses the deleting node at each of its steps, and fails without them.

**Cost.** A deletion makes one more write and lookup, and leaves a catalog row for one retention period. A keep makes two more lookups, and one scan per leg.
