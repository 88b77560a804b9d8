# The registration of a node that went back to release 0.3.0 was ignored

**Found by** a model that read the code. It was not reproduced on the programs.

**Cause.** Release 0.3.0 writes no version, so its entry counted as older than the one from before the rollback. The cluster could
then write blocks that the node cannot read, and missed changes of its addresses.

**Fix.** An entry without a version is accepted from the same machine, unless the node is decommissioned.

**Test.** `Registration.AcceptsTheEntryOfAMachineThatRunsThePreviousReleaseAgain`.

**Cost.** A backup of etcd from before the upgrade restores the old entry of a node that is down, until it starts.
