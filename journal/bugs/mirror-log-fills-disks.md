# Mirrored logs filled every disk during an index outage

**Found by** a stress tester, a model. Lookups were still unavailable 260 s after the index nodes returned.

**Cause.** A log is removed only after the stores and the index have its output, and the logs had taken the space that those
needed.

**Fix.** Local and mirrored logs have shares of the free space; see [full disks](../full-disks.md). The reproducer now
recovers by itself.

**Test.** `SnifferClusterTest.LogsLeaveDiskSpaceForTheStoresAndTheIndexDuringAnOutage`.

**Cost.** In a long outage, the oldest files have only one copy.
