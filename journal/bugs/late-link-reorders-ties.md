# Legs that are linked late lose the order of simultaneous packets

- **Found by** the signaling developer, a model, with the test of [from-tag-after-answer](from-tag-after-answer.md).
- **Symptom.** Packets of two legs that one interface captured in the same microsecond can be in either order in the dump.
- **Cause.** `take_tie_rank` orders packets within a call, and the legs were separate calls at their capture.
- **State.** Open, and not attempted. `test_late_link_keeps_the_order_of_simultaneous_packets` expects the failure.
