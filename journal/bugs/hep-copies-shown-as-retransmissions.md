# hep-copies-shown-as-retransmissions

Found by the clients tester, a model. If both ends reported a message with HEP, the ladder showed a
retransmission.

**Cause.** The two senders of the copies counted as one observer.

**Fix.** The HEP sender is part of the observer.

**Test.** `JoinsTheHepCopiesOfBothEnds` in `tests/unit/dump`.

**Cost.** None.
