# unreadable-sdp-gap-on-other-node

- Found by the capture tester, a model, on release 0.3.0.
- Trigger: The answer's SDP has a host name as its address. A gateway sees the SIP, and another node carries the media.
- Effect: call a: 180 of 186 packets missing without a gap.
- Cause: `publish_gap` in src/signaling/leg_records.cpp names the node that saw the SIP, and `GapFinder::add_reported_gaps` in
  src/manifest/gaps.cpp does not extend the gap to the nodes that may carry the hidden media, as it does for `signaling_outage`.
- Fix: The same capture already passes since 48022ca. The responsible change was not isolated.
- Test: `tests/data/split-cases/unreadable-sdp-gap-on-other-node`.
