# relay-rewrites-stale-report

- Trigger: A stale sender's RTCP reaches a port that rtpengine has given to the next call, and has disclosed in no SDP. The relay forwards it with an SSRC of its own. Seed 61037, calls 975 and 1294.
- Effect: 1 foreign packet, and its silent loss in the stale call.
- Cause: Only equal bytes made a report a copy, and the rule for a relay's own reports knew only disclosed input ports.
- Fix: The relay keeps the source description, which has the first sender's SSRC. A report with another SSRC and an equal remainder is a copy.
- Test: `test_carrier_recordings.py`, with `relay-rewrites-report-from-undisclosed-port`.
- Cost: A second hash of each RTCP packet. Two earlier recordings lost their RTCP gaps.
