# A write that is lost as a partition ends waits 50 s

**Found by** seed 117 of `difficult_calls.json`, which 0.5.0 passes.

**Cause.** A live write has a timeout of 50 s, which becomes 20 s if its node is suspected at a later probe. A write that is sent just before a partition ends is lost, and every probe succeeds.
The sniffer defers its output behind it, and two calls are sealed with a `node_down` gap.

**Fix.** `FragmentSender::monitor_batch` also counts a suspicion at the time of sending, so such a write is repeated after 20 s.

**Test.** That seed, in `test_promises_hold_under_sequential_faults`.
