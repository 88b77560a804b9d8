# hep-segment-with-start-of-other-call

- Found by the connectors tester, a model, on release 0.3.0.
- Trigger: A HEP agent copies TCP segments. One holds the INVITE of call a and the start of the INVITE of call b, with its Via,
  From and To but not yet its Call-ID.
- Effect: call a: 1 foreign packets.
- Cause: `handle_hep_payload` in src/signaling/tracker.cpp counts only messages with a known owner, so it gives the whole packet
  to call a.
- Fix: A HEP packet with bytes of no known call is withheld with a gap.
- Test: `tests/data/split-cases/hep-segment-with-start-of-other-call`.
- Cost: no change to stored calls or to the protocol. Speed and memory were not measured.
