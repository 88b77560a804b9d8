# One node's shorter retention hid and expired calls

Found by the operator tester, a model.

**Symptom.** An API node with a shorter `--retention` answered `not_found` for 43 of 43 calls that the other nodes served, and
nothing reported it.

**Cause.** Every node applied its own option, and none knew the others' values.

**Fix.** Nodes register their three retentions, and all apply the longest among the store and index nodes. A node whose option
differs raises `retention_mismatch`. Refusing such a node was rejected, because the retention could then change only while the
whole cluster is stopped.

**Test.** `test_membership.py::test_longest_retention_applies_until_all_nodes_agree`.

**Cost.** A shorter retention frees space only once the last store or index node has it, or is decommissioned.
