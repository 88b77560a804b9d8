# late-hep-loses-mrcp-and-turn

- Found by the SIP tester, a model, before release 0.4.0.
- Trigger: A call's SIP is visible only in HEP copies that are some seconds late, and MRCP or TURN data starts with the answer.
- Effect: The messages or media before the copy are missing with no gap.
- Cause: `CallLookup` forgot a channel after 1 s, and `TurnMonitor` a relayed address after 2 s.
- Fix: An unanswered lookup is repeated after 6 s and 31 s, and gives a gap. Unexplained TURN data is matched for 30 s.
- Test: `test_media_before_a_late_hep_copy_is_not_lost_silently`
- Cost: A message of no known call costs three queries instead of one.
