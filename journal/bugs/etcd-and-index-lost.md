# After the loss of etcd and the index, the other nodes kept the old shard map

**Found by** the operator tester, a model. Sniffers never published again, lookups through store nodes were `unavailable`, and the loss was not reported.

**Cause.** The new index nodes created a map of epoch 1, which the others ignored as outdated.

**Fix.** A map has the time of its first epoch. A node without the index role follows a map that was created later than its own, whatever the epochs are. It
registers that it did, and the replicas then record all earlier rows as lost.

**Rejected.** Letting any node write its cached map back would allow one node with an old disk to assign all shards to dead nodes. An index node keeps a map of a
higher epoch, as before, because it may have the rows.

**Test.** `test_membership.py::test_surviving_node_follows_a_new_index_and_reveals_the_loss_of_the_previous_one` and `LostShardTest.NodeThatKnewAnEarlierShardMapRevealsTheLoss`.

**Cost.** One field each in the map and the registration. Index nodes that were replaced under other names stay in the surviving nodes' views until they are decommissioned through one of those.
