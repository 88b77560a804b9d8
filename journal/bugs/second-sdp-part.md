# second-sdp-part

- Found by the connectors tester, a model, on release 0.3.0.
- Trigger: A 183 has a multipart body with two SDP parts, `session` and `early-session` (RFC 3959). Early media uses the second.
- Effect: call a: 85 of 288 packets missing without a gap.
- Cause: `find_sdp_part` in src/protocol/sip.cpp returns the first SDP part, and no gap reports the others.
- Fix: An early session is a negotiation of its own. Any further SDP part gives a gap.
- Test: `tests/data/split-cases/second-sdp-part`.
- Cost: no change to stored calls or to the protocol. Speed and memory were not measured.
