# A total index loss was not recorded if the empty index nodes started first

**Found by** the operator tester, a model. 30 of 30 sealed calls were `not_found` without a warning. With a fourth index node, 12 of 145 dumps lacked a leg with no gap.

**Cause.** Three empty replicas took their shard for new unless a witness objected, and a witness that was down did not.

**Fix.** A new shard needs positive evidence. The first shard map has only nodes that have answered a request, so their tables exist before it. A replica that opens
its tables without a map syncs that fact to them. Any other empty replica replaces an earlier one, and records the loss.

**Rejected.** Waiting for all witnesses would keep a new cluster from starting while one registered node is down.

**Test.** `ReplacedDiskTest.ThreeEmptyDisksAreALoss`, and `LostShardTest.NewClusterReportsNoLossIfAReplicaRestartsBeforeItHasCaughtUp` for the opposite case.

**Cost.** One sync at the first start. A cluster that is installed again with its old etcd reports `index_rows_lost`.
