# A range without packets gives a complete call an `ambiguous` gap (open)

**Found by** simulation seed 12, while a B2BUA's sniffer is down. It shows only with some timings, and in none of 8 other seeds of the plan.

**Cause.** Two bindings divided a stream at times 1.1 ms apart, between two of its packets. That range stayed ambiguous, so the gap
of its slice was not voided, although every packet got its owner.

**Not attempted.** All tracks of a stream and slice share that gap's key, so one track cannot tell that the range is empty. Nor can the
stream: it has no packet times, so a division sets `previous_packet_time` to just before itself.

**Test.** `Conservation.AmbiguousRangeWithoutPacketsGivesNoGap` is the expected failure.
