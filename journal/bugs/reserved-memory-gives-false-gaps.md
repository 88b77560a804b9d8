# A relay that shed for its memory budget gave new admitted calls a gap

**Found by** a rerun of the reproducer `sniffer/memory-budget-drops-admitted`. Up to 1.5% of the admitted calls had a
`capture_overflow` gap at their start, and 3% if the load rose within 8 s. Nearly all of them were complete.

**Cause.** Admission stops at 60% of the engine's memory limit, but calls that were admitted while they rang took the peak
beyond 75%. The [reservation against floods](flood-damages-admitted-calls.md) counts that peak as used for two slices, so every
unmatched packet was dropped for seconds, even with 20% of the memory in use. Any of those could have been a new call's.

**Fix.** Unmatched packets of a media protocol may use 20% of the limit beyond the calls' peak, up to a total of 95%.
Giving that share to all UDP failed the test of the reservation, so other UDP is still dropped from 75%.

**Test.** `FailureTest.CallsBeyondTheAdmissionLimitLeaveMemoryForUnmatchedMedia`.

**Cost.** During a flood of RTP, calls that fill over 55% of the limit have less memory left for growth: 5% at a peak of 75%.
