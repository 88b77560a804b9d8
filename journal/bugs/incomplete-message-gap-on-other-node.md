# incomplete-message-gap-on-other-node

- Found by the capture tester, a model, on release 0.3.0.
- Trigger: The second IP fragment of a 200 OK, with the SDP, is lost. A gateway sees the SIP, and another node carries the media.
  The call ends within the gap's time range.
- Effect: call a: 60 of 65 packets missing without a gap.
- Cause: As in `unreadable-sdp-gap-on-other-node`: `publish_gap` in src/signaling/leg_records.cpp names only the node that saw the
  SIP. A longer gap alone does not fix it.
- Fix: An incomplete offer or answer gives a gap on every node until the call ends, unless a complete copy preceded it.
- Test: `tests/data/split-cases/incomplete-message-gap-on-other-node`.
- Cost: no change to stored calls or to the protocol. Speed and memory were not measured.
