# A standalone node accepted an outdated index directory without an alert

**Found by** the operator tester, a model. With an earlier copy of `index`, 10 of 10 later calls were `not_found`, a deleted call and a
revoked token were back, and the status was healthy.

**Cause.** `cluster/write-marks` had the later write mark, but a standalone node read it only if its index was empty.

**Fix.** The node compares the marks at each start, before its index counts. It records the time since the index's mark as lost.

**Test.** `LostShardTest.StandaloneNodeReportsAnOutdatedIndexDirectory`.

**Cost.** One request to itself at the start.

**Limits.** The rows are gone, so the operator must still repeat deletions and revocations. The node cannot detect a rollback of its whole
data directory, or of only the last 5 s, in which it had not yet saved the marks.
