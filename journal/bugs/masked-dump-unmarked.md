# masked-dump-unmarked

Found by the fleet tester, a model. The signaling dump of one revision differed by token, with equal response headers.

**Cause.** Only a pcapng comment showed the masking for scope `signaling`.

**Fix.** A masked dump has the header `Callcap-Masked`.

**Test.** `test_header_marks_a_masked_dump`.

**Cost.** None.
