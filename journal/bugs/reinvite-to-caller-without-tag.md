# reinvite-to-caller-without-tag

- Found by the capture tester, a model, on release 0.3.0.
- Trigger: The caller has no From tag (RFC 2543, which RFC 3261 requires a UAS to accept), and the callee moves its port with a
  re-INVITE.
- Effect: 2 dumps, expected 1; call a: 86 of 185 packets missing without a gap.
- Cause: `SipMessage::is_initial_invite` in src/protocol/sip.h is true for the re-INVITE, because its To header has no tag.
- Fix: An INVITE from the callee's tag in a dialog whose caller has none is no initial INVITE.
- Test: `tests/data/split-cases/reinvite-to-caller-without-tag`.
- Cost: no change to stored calls or to the protocol. Speed and memory were not measured.
