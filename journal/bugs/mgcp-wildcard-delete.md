# mgcp-wildcard-delete

- Found by the connectors tester, a model, on release 0.3.0.
- Trigger: A call agent ends a call with a DLCX for `aaln/*` and no `C:` line. 8 s later, the endpoint reports the off-hook event
  and the dialed digits of its next call.
- Effect: call a: 4 foreign packets; call b: 2 of 196 packets missing without a gap.
- Cause: `MgcpHandler::find_command_leg` in src/signaling/mgcp_handler.cpp does not expand wildcards, and RSIP ends nothing. The
  first leg stays active and takes the endpoint's next NTFY. Once the next call exists, the endpoint has two calls and its NTFY is
  dropped.
- Fix: DLCX and a forced or restart RSIP end the connections of every matching endpoint.
- Test: `tests/data/split-cases/mgcp-wildcard-delete`.
- Cost: no change to stored calls or to the protocol. Speed and memory were not measured.
