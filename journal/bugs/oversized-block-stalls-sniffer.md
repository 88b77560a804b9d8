# One block of 240 to 256 MiB stopped its sniffer's output

- **Found by** the storage tester, a model.
- **Symptom.** After a burst of 243 MiB in one slice of one call, all later calls of that sniffer were sealed without packets.
- **Cause.** `SliceCollector` turned the writer's permanent refusal into a temporary error, so the sniffer retried without end.
- **Fix.** The block's fragments get an empty location, as malformed ones do, which the sniffer records as a `store_refused` gap.
- **Test.** `StoreStallTest.RefusesAnOversizedBlockPermanently`.
- **Cost.** None.
