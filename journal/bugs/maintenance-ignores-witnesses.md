# Approved stops left two index replicas without witnesses

Found by the tester of the operator's tools, a model.

**Symptom.** Every lookup was `unavailable`, and the status had no alert, in two cases. In a cluster of six, one index node and the three sniffers were
reserved and stopped. Or one index node was reserved and stopped while a decommissioned one still had its shards.

**Cause.** A write that only two replicas acknowledge needs a quorum of the witnesses of each. The assessment counted only replicas. And the access
policy let no decommissioned node store its write marks.

**Fix.** Each replica reports its answering witnesses and their quorum. A node is refused if it leaves a shard with two replicas of which one lacks that
quorum, and such a replica raises `index_unavailable`. A decommissioned node may store its own marks, and read marks, while it holds a shard.

**Test.** `LastWitnessesOfTwoReplicasAreUnsafeAndTheirLossIsReported` and `DecommissionedReplicaWritesBesideAReservedOne`. Two earlier tests reserved
an index node and the only sniffer of a cluster of four, which is this bug. They now have two more nodes.

**Cost.** In a cluster of four nodes, an index node can no longer be reserved together with another node. The witnesses of a replica of release 0.5.0 are
unknown, and are not checked, so that an upgrade can use `maintenance`.
