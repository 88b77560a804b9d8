# sipfrag-after-lost-segment

- Found by the connectors tester, a model, on release 0.3.0.
- Trigger: HEP over TCP carries two calls. The first segment of the copy of a NOTIFY with a `message/sipfrag` body is lost and
  retransmitted after 0.2 s. A copy of the other call's INFO arrives in between.
- Effect: call a: 2 of 143 packets missing without a gap; call b: 1 foreign packets.
- Cause: `TcpBuffer::scan_run` in src/protocol/tcp_buffer.cpp resynchronizes at the status line in the body. `read_sip_message`
  rejects that only if a plain SIP message follows, so it consumes the next HEP packet as headers.
- Fix: A start line whose headers lack a Call-ID, or run into another message, starts no message.
- Test: `tests/data/split-cases/sipfrag-after-lost-segment`.
- Cost: no change to stored calls or to the protocol. Speed and memory were not measured.
