# A node with another cluster key joined the cluster

Found by the operator tester, a model.

**Symptom.** `callcap init` recreated a lost `cluster.key`. Nodes with the new key joined, answered `not_found` for 43 of 43 calls
and lost a proxy's SIP without a gap, while status was healthy.

**Cause.** The key was compared only with the node's own data directory, which was empty.

**Fix.** Each node registers a fingerprint of its key, and exits if more of the other nodes have another one than its own. `init`
refuses to create a key beside a CA that it made earlier.

**Test.** `test_membership.py::test_node_with_another_cluster_key_is_refused`.

**Cost.** One field in `NodeInfo`. Nodes of 0.3.0 register no fingerprint, so the check begins with the first upgraded node.
