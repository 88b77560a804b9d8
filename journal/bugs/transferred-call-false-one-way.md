# transferred-call-false-one-way

Found by the author of the leg graph, a model, in a live variant. After a caller had transferred its call, the new
party's audio left the SBC with the wrong direction. Once talk time continued after the first leg, that gave a false
`media_not_forwarded`.

**Cause.** A leg that is added in mid-call has a later call start. A copy of its stream was compared with the start of
the older leg's binding, which then counted as another call's and did not describe the copy.

**Fix.** `StreamReporter` uses the latest time at which the binding's call is known to be in progress.

**Test.** `test_call_is_healthy_after_its_caller_has_transferred_it`.

**Cost.** None.
