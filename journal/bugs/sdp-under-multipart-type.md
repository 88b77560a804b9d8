# sdp-under-multipart-type

- Found by the capture tester, a model, on release 0.3.0.
- Trigger: The offer and the answer are plain SDP, but their Content-Type is `multipart/mixed`.
- Effect: call a: 180 of 186 packets missing without a gap.
- Cause: `find_sdp_part` in src/protocol/sip.cpp finds no delimiter and returns no text, so `apply_message` in
  src/signaling/sip_handler.cpp opens no `unreadable_sdp` gap.
- Fix: A body that starts with `v=0` is SDP, whatever its Content-Type.
- Test: `tests/data/split-cases/sdp-under-multipart-type`.
- Cost: no change to stored calls or to the protocol. Speed and memory were not measured.
