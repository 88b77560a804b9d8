# A node on an empty disk did not start while etcd was down

**Found by** the capture tester, a model. 5 of 5 calls were `not_found` 62 s after their end.

**Cause.** Without its cached cluster state, the node knows no other node, so it could only wait for etcd.

**Fix.** While an index node cannot use etcd, it asks all registered nodes whether they lack a state, and sends its own to those that
do. A node accepts a state only while it has none, and only if that has its name. The sender needs a certificate of the CA, with
which it could write to etcd as well.

**Test.** `test_node_on_an_empty_disk_starts_without_etcd`.

**Cost.** While etcd is down, one empty request per index node and node every 1 to 3 s. A node that alone is cut off from etcd
still waits.
