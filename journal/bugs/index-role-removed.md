# Status was healthy with two index replicas

**Found by** the operator tester, a model. On release 0.3.0, a node without its index role raised no problem.

**Cause.** Status reported a replica only if its node was down or decommissioned.

**Fix.** Status names the missing role at once; the unreleased code already reported the repair lag after a minute. A missing role
also no longer counts as a decommissioning that gives up writes.

**Test.** `RecoveryTest.ReplicaWithoutTheIndexRoleIsReportedAtOnce`.

**Cost.** None.
