# An erasure finished on an empty index, and the restore returned its calls

**Found by** a tester (a model).

**Cause.** A search omits the calls of lost rows, and the worker took its result for complete.

**Fix.** While the index has lost rows, a complete erasure or release stays open, says so, and passes again whenever the loss rows change.

**Test.** `test_policies_outlast_empty_disks_and_an_erasure_reaches_a_later_restore`.

**Cost.** The action's number stays in the catalog until the loss ends, which is at most one retention period.
