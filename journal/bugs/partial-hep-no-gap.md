# A TLS hop of which HEP copies only some messages had no gap

Found by the connectors tester, a model.

**Symptom.** Kamailio with `sip_trace(); setflag()` sent copies of 7 of a call's 27 messages. The dump lacked the rest of the TLS hop, with no gap.

**Cause.** One copy of a hop counted as proof that all its messages are copied.

**Fix.** `missing_copies` notes the messages that others imply: a response its request, an ACK its response, and a proxy's message the one on its other
side. The leg has an `encrypted` gap until they arrive. This also reveals most copies that a sender or the network drops. A request without a
response implies nothing, because its receiver may be dead.

The fixes tester, a model, got false gaps from the first version, with a proxy that increments the CSeq and one that answers after a failed attempt.
Messages are now matched by Via branch, and only an answered attempt implies a BYE (`test_local_answer_after_a_failed_attempt_gives_no_gap`).

**Test.** `test_message_without_a_copy_gives_a_gap`, and the tester's `a_trace_flag` with the real Kamailio.

**Cost.** 80 bytes for each leg, and 4 for each of the last 256 messages on a TLS hop. A 2xx that a proxy cannot forward, because the connection has
closed, gives the gap too.
