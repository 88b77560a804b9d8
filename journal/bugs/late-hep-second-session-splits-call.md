# With late HEP copies, a second relay session split the call

Found by the linking tester, a model.

**Symptom.** With copies 0.15 s late, the caller's dump ended at the first relay session's deletion, without a gap.

**Cause.** `precedes_copy_of_next_invite` recognized a B2BUA by the leg's children. An outgoing INVITE that precedes the copy makes the leg a child.

**Fix.** A parent counts too.

The same happened to a B2BUA without an outgoing leg yet, so only a proxy's leg now ends with its session
(`test_second_relay_session_of_a_b2bua_continues_its_call`).

**Test.** The split case `late-hep-second-session-splits-call`.

**Cost.** None measured.
