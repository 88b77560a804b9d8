# t38-read-as-rtpproxy

- Found by the capture tester, a model, on release 0.3.0.
- Trigger: Two gateways of the cluster exchange T.38. The packet with sequence number 0x2120 has a primary IFP packet of 68 bytes,
  whose data has two bytes 0x20 before any 0x0a. From 8,480 on, one sequence number in 256 has that form; by reading, so does a
  length of 100.
- Effect: 2 dumps, expected 1; call a: 2 of 138 packets missing without a gap.
- Cause: `split_control_cookie` in src/protocol/ng.cpp takes the sequence number for a cookie and a space, and
  `parse_rtpproxy_command` in src/protocol/rtpproxy.cpp takes the length for a D command, whatever bytes follow.
  `RelayHandler::open_session_leg` opens a leg for it, although both ports are bound media addresses.
- Fix: A command must be printable and have plausible modifiers and an argument count that rtpproxy's parser accepts.
- Test: `tests/data/split-cases/t38-read-as-rtpproxy`.
- Cost: no change to stored calls or to the protocol. Speed and memory were not measured.
