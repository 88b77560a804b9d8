# A failover attempt that only the relay's port joins was a separate dump if HEP was late

Found by a model that tried variants of `late-hep-makes-outgoing-leg-root`.

**Symptom.** A B2BUA sends no linking header, and its second attempt precedes the HEP copy of the caller's INVITE. That attempt is a
separate dump, and neither dump has a gap.

**Cause.** A relay session without SIP is no parent, and is already the child of the first attempt. `await_late_parent` omits the
`relay_session` key, so the copy does not link the second attempt either.

**Fix.** A later attempt with the session's address counts as naming the session's Call-ID, so the copy links it. That is decided at its INVITE,
because the relay can have reused the port when the copy arrives.

**Test.** `test_failover_before_a_late_copy_has_the_status_of_the_caller` in test_split_late_hep.py.

**Cost.** None measured.
