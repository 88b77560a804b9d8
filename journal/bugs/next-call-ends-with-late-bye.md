# A stream that stopped with the late copy of a BYE went to that call

Found by the engine tester's random calls, a model's.

**Symptom.** Copies are 12 s late, and a port's next call ends just as the copy of the previous call's BYE arrives. Another node than the one with the
copies gave all its media to the previous call.

**Cause.** A stream that stops with a binding proves that its call still existed, and only local copies were exempt from that rule.

**Fix.** With another node's copies, the rule needs one that was sent after the stream began.

**Test.** `test_next_call_that_ends_with_the_copy_of_a_bye_keeps_its_media`.

**Cost.** None measured.
