# A growing HEP delay erased the known lead of a fast clock

Found by the linking tester, a model.

**Symptom.** The sender's clock is 2 s fast, and its delay grows gradually to 2.5 s. A short call's media was in the dump of the port's
previous call, without a gap.

**Cause.** `HepDelay::measure_delay` lowered the lead with each copy that was under 0.1 s later than the last, and discarded it when the delay
equaled it.

**Fix.** The lead shrinks by at most 1 ms a second, twice the kernel's slew limit for NTP. A copy with the right time discards it only if the previous
one was punctual, as after a step of the clock.

**Test.** The split case `growing-hep-delay-forgets-clock-lead`. 150 random variants of the tester's generator pass.

**Cost.** A clock that is slewed faster counts as late for up to 5 minutes, which can withhold media on reused ports. A delay that jumps to exactly the lead
still looks like a step, and gives gaps: `test_earlier_copies_reveal_a_fast_clock` with 2 s is an expected failure.

[Outages of a sender](../hep-outages.md) have since replaced the estimate that this fix used.
