# sctp-restart-same-tsn

- Found by the connectors tester, a model, on release 0.3.0.
- Trigger: An SCTP association between the same ports restarts with an INIT. Both stacks use a constant initial TSN. A second call
  follows 7 s after the first.
- Effect: 1 dumps, expected 2; call a: 6 foreign packets; call b: no dump.
- Cause: `StreamFlow::add_packet` in src/protocol/stream_flow.cpp clears its history at a TCP SYN, but not at an SCTP INIT, so the
  new chunks count as retransmissions.
- Fix: An INIT clears the history of both directions. An INIT ACK or a new verification tag clears that of its own.
- Test: `tests/data/split-cases/sctp-restart-same-tsn`.
- Cost: no change to stored calls or to the protocol. Speed and memory were not measured.
