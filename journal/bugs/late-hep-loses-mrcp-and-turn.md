# late-hep-loses-mrcp-and-turn

- Found by the SIP tester, a model, before release 0.4.0 (late-hep-loses-mrcp, late-hep-loses-turn and pause-loses-mrcp).
- Trigger: A call's SIP is read some seconds late, from a HEP copy or after a pause of its sniffer, and MRCP or TURN data starts
  with the answer.
- Effect: The messages or media before that are missing with no gap.
- Cause: `CallLookup` took 1 s without a reply for no call, and `TurnMonitor` forgot a relayed address after 2 s.
- Fix: A lookup keeps its packets and is repeated for 32 s. Unexplained TURN data is matched for 30 s.
- Test: `test_media_before_a_late_hep_copy_is_not_lost_silently`
- Cost: A message of no known call costs four queries instead of one. SIP that is read over 30 s late still gives no gap.
