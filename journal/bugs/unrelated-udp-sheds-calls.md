# Unrelated UDP shed every call of an idle node

**Found by** the storage tester, a model. With `--memory-budget 512MiB` and 25,000 unrelated packets/s, 20 of 20 calls were shed.

**Cause.** Admission counted all buffered packets. Unmatched ones may fill 75% of the engine's limit, and the fix of
[memory-budget-drops-admitted](memory-budget-drops-admitted.md) had moved the start of shedding from 80% to 48%.

**Fix.** Admission counts only signaling, media on an endpoint with a binding, and deferred packets. The last are at most 25% of the limit.

**Test.** `FailureTest.UdpFloodDoesNotCountAsMemoryOfCalls`.

**Cost.** Two lookups per track and slice, and a sum over the matched tracks at each tick. Media that precedes its binding is not counted in that slice.
