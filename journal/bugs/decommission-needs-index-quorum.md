# `decommission` needed the index quorum that it was meant to restore

**Found by** the second operator tester, a model. With two dead index nodes, or one dead and one rebooted, the command was refused
for good, and all calls stayed `unavailable`.

**Cause.** It wrote its audit entry to the index first.

**Fix.** If that write fails, the node syncs the entry to its own disk, and retries it every second, also after a restart. Every
other request still needs the index.

**Test.** `ApiTest.DecommissionWithoutAnIndexQuorumIsAuditedOnceTheIndexReturns`.

**Cost.** Until the index returns, that entry has one copy.
