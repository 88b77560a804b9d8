# hep-copy-after-outgoing-invite

- Found by the connectors tester, a model, on release 0.3.0.
- Trigger: A B2BUA receives a call over TLS and forwards it over UDP with `X-CID`. Its HEP copies leave 20 ms late, so the
  outgoing INVITE is captured 15 ms before the copy of the incoming one.
- Effect: 2 dumps, expected 1; call a: 1 of 2 legs missing, 189 of 378 packets missing without a gap.
- Cause: `link_by_invite` in src/signaling/linking.cpp looks for a parent only at the child's first INVITE. A parent that appears
  later is never tried, and no gap is published.
- Fix: A sent leg without a parent keeps its keys, and is matched again at the HEP copy of a received INVITE.
- Test: `tests/data/split-cases/hep-copy-after-outgoing-invite`.
- Cost: no change to stored calls or to the protocol. Speed and memory were not measured.
