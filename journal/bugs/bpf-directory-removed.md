# Capture never resumed after the BPF directory was removed

**Found by** the sniffer tester, a model. 5 of 5 later calls were not found.

**Cause.** Only the start of the process created the directory in which tcx links are pinned.

**Fix.** A poll that finds the directory missing creates it and pins the existing maps again, so the rings also survive the next
restart.

**Test.** `HookRecoveryTest.RemovedDirectoryIsCreatedAgainWithItsRings`.

**Cost.** One `stat` per poll; not measured.
