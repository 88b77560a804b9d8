# A B2BUA's TLS leg that only another node copies was a separate dump without a gap

Found by the engine tester, a model.

**Symptom.** A proxy with HEP exchanges TLS with a B2BUA that sends none. The TLS leg's dump lacked the B2BUA's other leg, and had no gap.

**Cause.** Legs are linked on the B2BUA's node, which sees only one of them.

**Fix.** The proxy's node sends it the link keys of the INVITE, and a match gives both legs an `ambiguous` gap. It gives no link: the B2BUA's node
knows neither the numbers nor the end of the other leg, which exclude a constant or a reused Call-ID. Forwarding whole messages would give it those, but a
lost update would then leave it with a dialog that never ends.

The fixes tester, a model, found that a constant header spread the gap to all calls. A received leg that shares the value with others, or has an outgoing
side, now needs both numbers too (`test_constant_in_a_tls_leg_gives_forwarded_calls_no_gap`).

**Test.** `test_both_legs_of_a_b2bua_without_copies_have_gaps`. `test_legs_of_a_b2bua_without_copies_are_one_call` is an expected failure.

**Cost.** One peer item for each copied INVITE over TLS between two nodes.
