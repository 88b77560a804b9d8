# A relay offer before the HEP copy of its INVITE went to the previous call

Found by the second signaling tester, a model.

**Symptom.** Two calls have one Call-ID and From tag, and the copies are 50 ms late or more. The second call's ng offer and its
reply were in the first dump. With copies 2 s late, so was its audio.

**Cause.** Only an INVITE started the next call on a node with SIP.

**Fix.** So does an offer without a callee tag after the end of an answered call, or of its relay session.
[late-hep-reused-call-id](late-hep-reused-call-id.md) covers a second call that starts before the copy of the first call's INVITE.

**Test.** `test_offer_before_the_copy_of_its_invite_starts_the_next_call` in test_split_late_hep.py.

**Cost.** None measured.
