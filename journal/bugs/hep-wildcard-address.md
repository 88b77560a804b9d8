# hep-wildcard-address

- Found by the connectors tester, a model, on release 0.3.0.
- Trigger: A B2BUA listens on 0.0.0.0, so the HEP copies of its TLS leg have 0.0.0.0 as its address. Its outgoing INVITE over UDP
  has `X-CID`.
- Effect: 2 dumps, expected 1; call a: 1 of 2 legs missing, 189 of 378 packets missing without a gap.
- Cause: `TrackerState::resolve_hop` in src/signaling/tracker_state.cpp takes 0.0.0.0 for a host outside the fabric, so
  `may_be_parent` finds no INVITE that this node received.
- Fix: An unspecified address, or the loopback address of a remote sender, stands for the sender of the copy.
- Test: `tests/data/split-cases/hep-wildcard-address`.
- Cost: no change to stored calls or to the protocol. Speed and memory were not measured.
