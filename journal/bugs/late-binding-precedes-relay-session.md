# late-binding-precedes-relay-session

- Found by the simulation, on the unreleased 0.4.0 (seed 7017939).
- Trigger: A relay misses a call's offer, sees its re-INVITE, and is cut off from the proxy for 13 minutes.
- Effect: 6 packets lost without a gap.
- Cause: The relay took the re-INVITE for the call's start and discarded the older packets as not that call's. The call's earlier
  binding then gave no gap, because the call had been known.
- Fix: A discard records since when the call was known. An earlier binding gives a `late_binding` gap.
- Test: `tests/simulation/plans/late_binding_precedes_relay_session.7017939.json`.
- Cost: 8 more bytes per discard in memory and checkpoints.
