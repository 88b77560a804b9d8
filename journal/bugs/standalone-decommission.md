# A standalone node accepted its own decommission

Found by the durability tester, a model.

**Symptom.** Later calls were sealed without packets.

**Cause.** The handler did not check that another node exists.

**Fix.** The request is refused on a standalone node.

**Test.** `test_membership.py::test_standalone_node_keeps_its_identity`.

**Cost.** None.
