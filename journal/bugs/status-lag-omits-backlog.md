# A node's lag in the status omitted its backlog

**Symptom.** After a partition, `lag_seconds` was normal while the node still published its capture log. `test_sites.py` waits for that value, and failed in 2 of 5 runs with a possible gap of that node.

**Cause.** The lag was the age of the latest coverage, which is published before the backlog.

**Fix.** It is at least the node's own publishing lag. The test is `LagOfANodeIncludesItsUnpublishedBacklog`. That this race caused the live failures follows from one node's log; it was not forced.
