# reinvite-failover-same-cseq

- Found by the connectors tester, a model, on release 0.3.0.
- Trigger: A re-INVITE that moves the media gets 503. The gateway sends it to the next server with the same CSeq and a new Via
  branch, as RFC 3263 section 4.3 prescribes, and gets 200 OK.
- Effect: call a: 195 of 292 packets missing without a gap.
- Cause: `Negotiation::add_sip_message` in src/signaling/negotiation.cpp identifies a transaction by its CSeq number alone. After
  the 503 it is complete, so the second offer and its answer count as retransmissions.
- Fix: The same capture already passes since 48022ca. The responsible change was not isolated.
- Test: `tests/data/split-cases/reinvite-failover-same-cseq`.
