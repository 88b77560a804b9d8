# A former sniffer lagged for ever

Found by the operator tester, a model.

**Symptom.** After a node lost its sniffer role, status never became healthy, and each `not_found` listed an open outage of it.

**Cause.** The lag was measured up to the present for every node with coverage.

**Fix.** It is measured only while the node has the role.

**Test.** `test_membership.py::test_former_sniffer_has_no_lag`.

**Cost.** None.
