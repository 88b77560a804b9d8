# A lack of file descriptors detached a working hook

**Found by** the contracts tester, a model. 2 s of EMFILE cost 10 of 10 calls about 2 s of packets.

**Cause.** The queries for the attached program returned 0 for an error as for a missing hook. Removing the pin then succeeded,
and attaching again did not.

**Fix.** The queries return ResourceExhausted, and the hook is left as it is. If that lasts 5 s, the time is reported as a loss,
because the hook is unverified.

**Test.** `HookRecoveryTest.LackOfDescriptorsLeavesTheHookAttached`.

**Cost.** If the hook is also removed during those 5 s, the loss reaches only the slices that are not yet published.
