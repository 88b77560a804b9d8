# Unrelated UDP took the memory of established calls

**Found by** the history tester, a model. With `--memory-budget=64MiB`, 25,000 unrelated packets/s gave all 120 established calls
`capture_overflow` gaps, and 68,700 observations were lost, although no ring overflowed.

**Cause.** Unmatched packets were accepted until all packets filled 75% of the engine's limit. After each cut, the flood took the freed
space within a second, which left 25% for calls that admission had let grow to 60%.

**Fix.** The calls' peak of the last two slices is reserved: it counts as used when an unmatched packet is admitted.

**Test.** `FailureTest.UdpFloodLeavesTheMemoryThatEstablishedCallsNeed`.

**Cost.** A busy relay drops unmatched packets sooner, which is a gap for the calls that start at that time.
