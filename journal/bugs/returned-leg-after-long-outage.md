# A returned or replacing leg was a second dump without a gap after a long partition

Found by a tester, a model.

**Symptom.** A leg names a call that only another node has seen, and a partition keeps that node's answer away until over 40 s after that call's end.

**Cause.** The node had removed the parent when the question arrived.

**Fix.** Its list of removed legs has their end, numbers and outside callee, from which it publishes the link, or gaps if the numbers differ. The list has the last 4,096 legs, or
200,000 on a node that has been asked for one of its own, for up to an hour. A longer partition still gives two dumps without a gap.

**Test.** remote_linking_test.cpp.
