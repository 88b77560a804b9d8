# A failover attempt that only the relay's port joins is a separate dump if HEP is late

Found by a model that tried variants of `late-hep-makes-outgoing-leg-root`. Open.

**Symptom.** A B2BUA sends no linking header, and its second attempt precedes the HEP copy of the caller's INVITE. That attempt is a
separate dump, and neither dump has a gap.

**Cause.** A relay session without SIP is no parent, and is already the child of the first attempt. `await_late_parent` omits the
`relay_session` key, so the copy does not link the second attempt either.

**Test.** `test_failover_before_a_late_copy_has_the_status_of_the_caller[1.5-False]` in test_split_late_hep.py, an expected failure.
