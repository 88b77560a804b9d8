# A HEP delay that a fast clock hides from the start gives media to the previous call

Found by the engine tester's random calls, a model's. Open.

**Symptom.** No copy of a sender was on time in the last 5 minutes, and its clock is fast by at least the delay. A call that is shorter than the delay
can have its media in the dump of the port's previous call.

**Two executions with equal captures.** Copies of call A arrive from 12 to 20 s, and of B from 24 to 32 s, each with the time of its arrival. Both calls
have the same ports, which carry RTP from 12 to 20 s.

1. The clock is right and the copies are punctual. The RTP is A's, and B is silent.
2. The clock is 12 s fast and the copies are 12 s late. A is silent, and the RTP is B's.

**Why it does not fail closed.** That would withhold the media of every call from HEP whose ports are reused within 30 s.

**Test.** `test_call_within_a_hidden_delay_keeps_its_media`, an expected failure.
