# audio-burst-after-stall

Found by the page tester, a model. A sender that stalled and then sent a burst lost 0.5 s in the WAV.

**Cause.** A packet over 0.5 s from its arrival time is moved to that time, so a long burst overwrites itself.

**Fix.** Open, and not attempted.

**Test.** `KnownIssueBurstAfterAStallOverwritesItself` in `tests/unit/dump` is an expected failure.
