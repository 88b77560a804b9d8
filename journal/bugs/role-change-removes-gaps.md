# Removing the sniffer role removed gaps from sealed calls

Found by the operator tester, a model.

**Symptom.** 10 of 12 sealed calls lost their gap on that node, which left 10 packets missing without one.

**Cause.** Gaps on every sniffer were computed from the present roles.

**Fix.** The registration keeps the time range in which the node had the role, and gaps use that.

**Test.** `Registration.KeepsTheTimeWithTheSnifferRole`.

**Cost.** One field in `NodeInfo`. A node that regains the role counts as a sniffer in between.
