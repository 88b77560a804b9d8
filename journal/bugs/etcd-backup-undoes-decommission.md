# Restoring etcd undid decommissions

Found by the operator tester, a model.

**Symptom.** After etcd was restored from a backup, two decommissioned nodes were members again, and one of them got 48 shards.

**Cause.** A node's view took every node entry from etcd, whatever its age.

**Fix.** Entries are ordered by decommission, machine and version. A view ignores an older entry, and the index nodes write the
newer one back.

**Test.** `test_membership.py::test_decommission_outlasts_the_data_directory_and_a_restore_of_etcd` and
`Registration.OrdersTheEntriesOfANode`.

**Cost.** Two counters in `NodeInfo`. The other nodes ignore the entry of a node that returns to 0.3.0.
