# A growing HEP delay erases the known lead of a fast clock

Found by the linking tester, a model. Open.

**Symptom.** The sender's clock is 2 s fast, and its delay grows gradually to 2.5 s. A short call's media is in the dump of the port's
previous call, without a gap.

**Cause.** `HepDelay::measure_delay` lowers the lead with each copy that is under 0.1 s later than the last, and discards it when the delay
equals it. The timestamps are those of a clock that is being corrected, for which a retained lead withholds media.

**Test.** Expected failures: the split case `growing-hep-delay-forgets-clock-lead`, and `test_earlier_copies_reveal_a_fast_clock` with an offset of 2 s.
