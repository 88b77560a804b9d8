# A stalled disk delayed the registration of an address

Found by the contracts tester, a model.

**Symptom.** 10 of 10 calls on a new address lacked their media without a gap while the node's disk was frozen.

**Cause.** The address check and the etcd request ran in the disk's thread pool, and a view was updated only after the previous
one had been saved.

**Fix.** Address discovery finds media on an address that is not registered; see ../address-ownership.md. The check and the
request now also have their own threads, and the view no longer waits for its cache.

**Test.** tests/unit/correlate/address_ownership_test.cpp covers discovery. The thread pool has no test: one with a frozen disk
also passed without the change, because it takes eight concurrent writers to block the disk's threads.

**Cost.** Three mostly idle threads.
