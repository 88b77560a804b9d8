# mgcp-transaction-id-two-agents

- Found by the connectors tester, a model, on release 0.3.0.
- Trigger: Two MGCP call agents on one host, on ports 2727 and 2728, each set up a call on one gateway within 30 s. Each has its
  own transaction counter, and the values are equal.
- Effect: 1 dumps, expected 2; call a: 4 foreign packets; call b: no dump.
- Cause: `MgcpHandler::handle_message` in src/signaling/mgcp_handler.cpp keys a transaction by identifier and hosts, without
  ports, and takes any command with a known key for a retransmission without comparing its content.
- Fix: The key of a transaction includes the source port, and a retransmission must have equal content.
- Test: `tests/data/split-cases/mgcp-transaction-id-two-agents`.
- Cost: no change to stored calls or to the protocol. Speed and memory were not measured.
