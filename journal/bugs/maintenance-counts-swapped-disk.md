# maintenance-counts-swapped-disk

Found by a tester, a model. A script replaced the disks of two running store nodes in turn, while a third was reserved and off. All three were granted, and sealed calls were lost.

**Cause.** A node reads its disks' labels every 5 s. Until then it reports its inventory as complete, and `maintenance end --wait` returns at once.

A node that had restarted without the store role counted too, because it has no inventory to report.

**Fix.** Before it checks the segments, a request makes every running store node read its disks' labels, and waits for the result. A node without the store role never counts as a holder.

A first fix polled the schedule every 250 ms, and counted a node as incomplete until it had examined its disks after a window. It refused safe requests during that time, woke every node four times a second, and missed a disk that was replaced without a window.

**Cost.** One more status request to each store node, for each request that passes the other checks.

**Tests.** `MaintenanceTest.HolderWhoseDiskWasJustReplaced*` and `MaintenanceTest.NodeWithoutTheStoreRoleDoesNotCountAsAHolder`.
