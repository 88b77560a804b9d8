# A new From tag after a 407 gave a second dump

Found by the connectors tester, a model.

**Symptom.** A client keeps its Call-ID but changes its From tag when it answers a challenge. The call's dump lacked the challenge, with no gap.

**Cause.** A leg is a Call-ID and From tag, and every linking rule needed a parent in progress.

**Fix.** `link_retry` joins an INVITE to the one that it retries, also after a 3xx or 422. Credentials show a retry for 32 s. Without them, a
device with a constant Call-ID may be redialing, so only 0.5 s count. The retry is the parent, because a call has the status of its root.
The challenged leg is not among its `children`, which would hide an `encrypted` gap of the outgoing side.

The fixes tester, a model, found two faults of this fix. Findings took the challenged leg for a B2BUA's outgoing one (`RetriedInviteIsNoOutgoingLeg`).
And a leg that was adopted as a relay session before its HEP copy was not linked (`test_retries_with_new_from_tags_are_one_call_at_a_b2bua`).

**Test.** `test_new_from_tag_after_a_challenge_continues_the_call` and `test_other_call_with_the_call_id_of_a_challenge_is_separate`.

**Cost.** One hash lookup for each new leg.
