# compressed-multipart

- Found by the connectors tester, a model, on release 0.3.0.
- Trigger: The offer and the answer are multipart bodies, with SDP and ISUP, under `Content-Encoding: deflate`.
- Effect: call a: 184 of 189 packets missing without a gap.
- Cause: `find_sdp_part` in src/protocol/sip.cpp finds no delimiter and returns no text, so `apply_message` in
  src/signaling/sip_handler.cpp opens no `unreadable_sdp` gap. Content-Encoding is never read.
- Fix: A multipart body whose parts cannot be found gives an `unreadable_sdp` gap.
- Test: `tests/data/split-cases/compressed-multipart`.
- Cost: no change to stored calls or to the protocol. Speed and memory were not measured.
