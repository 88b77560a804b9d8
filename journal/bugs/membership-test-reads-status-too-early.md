# A membership test read the status before the node was in it (fixed in the test)

`test_node_can_move_to_another_address_with_its_data` failed once in four runs with a `TypeError`: `index1`'s status had no entry for `relay`.

A node is ready without etcd, and other nodes rebuild their view at most every 200 ms, or about 1 s later if their watch has just ended. The test started,
killed and restarted `relay` within that time, and its predicate indexed the absent entry instead of waiting. It could also kill the first process before
that had registered, and then tested no move at all.

The test now waits for the first registration, as the other tests of its file do. No timeout changed. This is from reading the code; the failed run's logs were not kept.
