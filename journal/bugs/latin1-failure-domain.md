# A failure domain that is not UTF-8 hid its node from all others

Found by the contracts tester, a model.

**Symptom.** The node was ready, and 10 of 10 calls lacked its media without a gap.

**Cause.** Protobuf writes invalid UTF-8 in a string field, and refuses to parse it.

**Fix.** `--failure-domain`, `--site` and `--interface` must be UTF-8.

**Test.** `test_membership.py::test_unusable_options_are_refused`.

**Cost.** None.
