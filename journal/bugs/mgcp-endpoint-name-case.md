# mgcp-endpoint-name-case

- Found by the connectors tester, a model, on release 0.3.0.
- Trigger: A gateway's NTFY has the endpoint name in lower case, and the call agent's CRCX in upper case. MGCP names are
  case-insensitive.
- Effect: call a: 2 of 201 packets missing without a gap.
- Cause: `MgcpHandler::find_command_leg` and `set_endpoint_leg` in src/signaling/mgcp_handler.cpp hash the name as it is.
- Fix: Endpoint names and connection identifiers are compared in lower case.
- Test: `tests/data/split-cases/mgcp-endpoint-name-case`.
- Cost: no change to stored calls or to the protocol. Speed and memory were not measured.
