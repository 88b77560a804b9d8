# Two machines with one name overwrote each other's registration

Found by the operator tester, a model.

**Symptom.** A replaced relay booted again. Both machines were ready, status was healthy, and 6 of 71 calls lacked media without a
gap.

**Cause.** Each process wrote its own entry back whenever etcd had another.

**Fix.** An entry counts the changes of its machine's address. A node that finds a later machine in its entry exits, and records
that in its cache. A new data directory also probes the registered address, and does not take the name of a running node.

**Test.** `test_membership.py::test_replaced_machine_is_refused` and `test_node_can_move_to_another_address_with_its_data`.

**Cost.** A restart waits up to 200 ms for etcd, and a replacement up to 2 s for the old address.
