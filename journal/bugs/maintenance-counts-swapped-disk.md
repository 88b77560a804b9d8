# maintenance-counts-swapped-disk

Found by a tester, a model. A script replaced the disks of two running store nodes in turn, while a third was reserved and off. All three were granted, and sealed calls were lost.

**Cause.** A node reads its disks' labels every 5 s. Until then it reports its inventory as complete, and `maintenance end --wait` returns at once.

A node that had restarted without the store role counted too, because it has no inventory to report. That is fixed: `MaintenanceTest.NodeWithoutTheStoreRoleDoesNotCountAsAHolder`.

**Open.** A store node should count as incomplete from the start of its reservation until it has examined each disk after the reservation's end. The same run passed with 7 s before each `end`. A fix that polls the schedule is on the branch `store-examines-disks`. Its timers shift every simulation seed, and the simulation has not run with it.
