# takeover-omits-overflow-gap

- Found by the simulation, on the unreleased 0.4.0 (seed 8012762).
- Trigger: A flood overflows a relay's unmatched ring while it forwards early media from a port that no SDP has announced. The
  relay loses its disk before the slice ends.
- Effect: 9 packets lost without a gap.
- Cause: The gaps of open offers, and the losses of streams that precede a node's state, were reported only at the end of a slice.
  A replay that ends inside a slice omitted them.
- Fix: `EngineCore::finish_input` reports both for the unfinished slices.
- Test: `tests/simulation/plans/relay_fails_during_flood_with_open_offer.8012762.json`.
- Cost: none.
