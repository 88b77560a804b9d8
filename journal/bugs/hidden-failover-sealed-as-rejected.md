# hidden-failover-sealed-as-rejected

- Found by the restored check of early seals, in a plan that imitates the outage of a failure domain on separate machines: 5 of 12
  seeds.
- Trigger: A proxy's sniffer is down. The first gateway rejects a call, which fails over to a gateway whose sniffer is down too.
  Or a returning proxy sees only an ACK.
- Effect: The call in progress was sealed with `end_reason` `rejected` or `no_response`. Its gaps covered the missing packets. The
  `media_timeout` and the silent loss of release 0.3.0 in such outages did not recur.
- Cause: The end of the only leg state counted as the end of the call.
- Fix: The end is `capture_lost` if only a gateway saw the rejection while the node before it missed signaling, or if no state
  says anything about the outcome. The call is not sealed while its media runs.
- Test: `tests/simulation/plans/failure_domain_loses_power_during_failovers.5.9.json`.
- Cost: A call that really was rejected in such an outage has `capture_lost` too. It keeps its `final_status`.
