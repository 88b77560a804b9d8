# A silent transfer target counted as a recorder

**Found by** the clients tester, a model. If the transferring caller stayed for 2 s, 28 s of one-way audio had no finding. It was
a regression of `hold-with-recorder-false-one-way`.

**Cause.** One second of overlap with the first leg made a leg that only receives a recorder.

**Fix.** A leg is no recorder if it receives most of its audio while the other callee has no other party.

**Test.** `test_silent_target_that_replaces_the_caller_is_no_recorder` in `tests/integration/test_transfer_findings.py`.

**Cost.** None.
