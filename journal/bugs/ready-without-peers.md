# A node that no peer trusted was ready

Found by the operator tester, a model.

**Symptom.** After a wrong step in a CA rotation, a relay answered `/readyz` with 200, so a rolling restart would have continued.

**Cause.** The readiness of a sniffer or store needed no answer from a peer.

**Fix.** A node whose clock probes have had no answer since its start, or for 15 s, is not ready and raises `peers_unreachable`.

**Test.** `test_membership.py::test_node_that_no_peer_trusts_is_not_ready`.

**Cost.** A partitioned node is not ready. It still captures.
