# maintenance-counts-swapped-disk

Found by a tester, a model. A script replaced the disks of two running store nodes in turn, while a third was reserved and off. All three were granted, and sealed calls were lost.

**Cause.** A node reads its disks' labels every 5 s. Until then it reports its inventory as complete, and `maintenance end --wait` returns at once.

A node that has restarted without the store role counts too, because it has no inventory to report.

**Open.** No fix was tried. A store node should count as incomplete from the start of its reservation until it has examined each disk after the reservation's end. The same run passed with 7 s before each `end`.
