# A fast HEP clock hid that the copies were late

Found by the second signaling tester, a model.

**Symptom.** With copies 2 s late and timestamps 2 s fast, each call lacked its first 156 packets with no gap, and a reused port
gave them to the previous call.

**Cause.** The delay was taken only from the timestamp of each copy.

**Fix.** A copy that precedes its timestamp shows the clock's lead, which corrects later copies. Without one, the packets equal
those of an unknown stale sender, so RTP without an owner on both addresses of a binding from HEP gives a gap. A stream that may
follow a stall, and does not stop with its binding, waits for 30 s, and stays withheld if a later call's copy names both its
addresses.

**Test.** `test_delay_that_a_fast_clock_hides_gives_gaps` and `test_earlier_copies_reveal_a_fast_clock` in test_split_late_hep.py.

**Cost.** At first a corrected clock counted as late for 5 minutes, which withheld media on reused ports, as the engine tester
found. A copy with the right time now discards the lead (`test_corrected_clock_is_no_delay`), so a delay that equals the lead
gives the gap.

[Outages of a sender](../hep-outages.md) have since replaced the estimate that this fix used.
