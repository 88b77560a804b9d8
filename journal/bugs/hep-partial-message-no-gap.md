# hep-partial-message-no-gap

- Found by the connectors tester, a model, on release 0.3.0.
- Trigger: SIP over TLS is copied by HEP over UDP. The second IP fragment of the copy of a 200 OK is lost. The first has the
  Call-ID, and the lost SDP moves the gateway's port.
- Effect: call a: 196 of 289 packets missing without a gap.
- Cause: `parse_hep_packet` in src/protocol/hep.cpp drops a payload chunk that is cut off, and `handle_hep_payload` in
  src/signaling/tracker.cpp marks every payload as complete, also if it is shorter than its Content-Length. No
  `incomplete_message` gap is published.
- Fix: A cut-off HEP payload is handled as an incomplete message.
- Test: `tests/data/split-cases/hep-partial-message-no-gap`.
- Cost: no change to stored calls or to the protocol. Speed and memory were not measured.
