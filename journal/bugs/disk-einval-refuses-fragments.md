# EINVAL from the holders' disks dropped fragments

**Found by** the fleet tester, a model, by reading.

**Cause.** The writer passed on a holder's InvalidArgument, which means an oversized block to the sender. The fragment became a
`store_refused` gap.

**Fix.** The writer returns Aborted, so the sender keeps the fragment.

**Test.** `StoreStallTest.InvalidArgumentErrorOfADiskRefusesNoFragmentPermanently`.

**Cost.** None.
