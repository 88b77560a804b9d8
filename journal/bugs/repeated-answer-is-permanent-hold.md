# A 200 OK that repeats its 183's SDP put the whole call on hold

Found by the clients tester, a model, before release 0.4.0.

**Symptom.** A 183 has `a=inactive`, an UPDATE activates the media, and the 200 OK repeats the first SDP. The call had no audio findings, and without a
BYE it was sealed hours late.

**Cause.** `add_invite_answer` recognized a replaced answer only by its addresses.

**Fix.** A response that repeats the addresses and directions of the previous one suspends no media (RFC 6337).

**Test.** `test_repeated_answer_does_not_restore_its_direction`.

**Cost.** None measured.
