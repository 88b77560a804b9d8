# equal-call-id-unrelated-hosts

- Found by the connectors tester, a model, on release 0.3.0.
- Trigger: One file, or a mirror port. Two unrelated calls have the same Call-ID, as from two devices of one model. Their hosts,
  tags and numbers all differ. The second starts while the first is ringing.
- Effect: 1 dumps, expected 2; call a: 150 foreign packets; call b: 150 foreign packets.
- Cause: `may_continue_route` in src/signaling/linking.cpp takes them for a B2BUA with two addresses. docs/correlation.md requires
  equal numbers for a value that is merely equal in both legs, but `is_corroborated` leaves the `call_id` rule out of
  `is_shared_value`.
- Fix: A value that two legs merely share needs corroboration by numbers or time, as docs/correlation.md states. A B2BUA that
  rewrites both numbers can now get `ambiguous` gaps instead of a link.
- Test: `tests/data/split-cases/equal-call-id-unrelated-hosts`.
- Cost: no change to stored calls or to the protocol. Speed and memory were not measured.
