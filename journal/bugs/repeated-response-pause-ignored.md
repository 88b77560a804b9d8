# repeated-response-pause-ignored

Found by a tester, a model. An IVR sent the pause, the resume and a second pause in three 183 responses, and the card number after the second was stored.

**Cause.** A command was identified by its transaction and status, so the third response counted as a retransmission of the first.

**Fix.** A provisional response's time is part of its identity. Only the latest one is ever retransmitted, so a repetition restates the present state.

**Test.** `SecondProvisionalResponseWithThePauseHeaderPausesAgain`.

**Cost.** Each repetition takes one of the call's selectors.
