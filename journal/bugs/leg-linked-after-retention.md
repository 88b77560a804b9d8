# leg-linked-after-retention

- Found by the simulation, on the unreleased 0.4.0 (seed 7017125).
- Trigger: A B2BUA is cut off for longer than the retention. The first leg of one of its calls is kept meanwhile.
- Effect: When the B2BUA returned, the kept call gained its second leg and lost its gaps, without the gateway's 9 packets of that
  leg.
- Cause: The gateway had published its part of the unlinked leg in time, and it had expired.
- Fix: A kept call past its retention has an `expired` gap on each node that was sent the SIP of a later leg and has no state of
  it.
- Test: `tests/simulation/plans/leg_is_linked_to_kept_call_after_retention.7017125.json`.
- Cost: A kept call whose INVITE to a node was lost on the wire gets that gap too, once the retention has passed.
