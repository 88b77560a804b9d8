# websocket-keepalive-before-message

- Found by the connectors tester, a model, on release 0.3.0.
- Trigger: A WebSocket client's keep-alive, a text frame with CRLF CRLF, shares a TCP segment with the frame of a re-INVITE.
- Effect: call a: 1 of 238 packets missing without a gap.
- Cause: `read_websocket_message` in src/protocol/stream_framing.cpp discards the length of a frame that does not start with SIP.
  `TcpBuffer::scan_run` then looks only after line feeds and at segment starts.
- Fix: A WebSocket frame with only line breaks is a keep-alive of known length.
- Test: `tests/data/split-cases/websocket-keepalive-before-message`.
- Cost: no change to stored calls or to the protocol. Speed and memory were not measured.
