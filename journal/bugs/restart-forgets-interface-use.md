# After a restart, an interface that had carried a call was taken for unused

**Found by** the review tester, a model, as a regression of [missing-unused-interface](missing-unused-interface.md). An interface carried
a call, the node restarted, and the interface was removed. The media of the next call took an uncaptured interface, and had no gap.

**Cause.** Only the process knew the time of each interface's last packet.

**Fix.** The time is also in the pinned state, in four bytes that were padding, so the rings of release 0.3.0 stay usable.

**Test.** `HookRecoveryTest.MissingInterfaceIsALossIfThePreviousProcessSawItsUse`.

[reboot-forgets-interface-use](reboot-forgets-interface-use.md) covers rings that lack the record.
