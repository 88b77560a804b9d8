# mgcp-gateway-deletes-connection

- Found by the connectors tester, a model, on release 0.3.0.
- Trigger: A gateway ends a connection with its own DLCX and a reason code (RFC 3435 section 2.3.8).
- Effect: call a: 2 of 199 packets missing without a gap.
- Cause: `MgcpHandler::find_command_leg` in src/signaling/mgcp_handler.cpp derives the leg from `C:` and the sender's address. The
  DLCX and its response are in no dump, and the call ends as `media_timeout`.
- Fix: A command finds its call through the endpoint if its sender is not the call's agent.
- Test: `tests/data/split-cases/mgcp-gateway-deletes-connection`.
- Cost: no change to stored calls or to the protocol. Speed and memory were not measured.
