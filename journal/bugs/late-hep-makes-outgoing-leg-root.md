# A late HEP copy makes the outgoing leg the root

Found by the linking tester, a model.

**Symptom.** The copy of the caller's INVITE follows the relay offer and the outgoing INVITE. After a failover, the answered call has the
failed attempt's `final_status` and no findings. Its dump is complete.

**Cause.** Before the copy, the incoming leg is a relay session without SIP, which `link_control_sessions` makes a child of the outgoing leg.

**Fix.** The manifest reverses a `relay_session` link whose node received the child's INVITE and sent the parent's.

**Test.** `test_failover_before_a_late_copy_has_the_status_of_the_caller` in test_split_late_hep.py.

**Cost.** None. The records are unchanged.
