# An unreadable identity file was overwritten

Found by the contracts tester, a model.

**Symptom.** With an unknown version in `cluster/identity`, a node accepted the data directory for another cluster.

**Cause.** Every read error counted as a missing file.

**Fix.** An unknown version or an I/O error stops the node. The identity has a second copy, which decides if the first is damaged.
If both are damaged, the node still starts and logs that, because a cluster must recover from a corrupt disk by itself.

**Test.** `test_membership.py::test_standalone_node_keeps_its_identity`.

**Cost.** One more small file.
