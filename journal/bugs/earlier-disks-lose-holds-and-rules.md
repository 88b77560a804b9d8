# Earlier index disks lost holds, rules and erasures

**Found by** the promise check, and by testers (models) who ran the documented restore. A restore also returned an erased number to the audit log, and a sniffer that started before it stored excluded audio.

**Cause.** The deletion log had only tombstones, keep records and revocations.

**Fix.** It [also has](../logged-catalog.md) actions, their plans, rules, the queue of released calls and rewritten audit entries. Those of release 0.5.0 enter it when an index node starts, except the audit entries.

**Test.** `HoldsRulesAndErasuresOutlastEarlierDisks`, `FinishedActionStaysFinishedAndLeavesNoNumberInAnyLog` and `test_policy_durability.py`.

**Cost.** A round trip to the observers for each change. An observer has the numbers of holds and open erasures, encrypted with a key that every node's credentials give.
