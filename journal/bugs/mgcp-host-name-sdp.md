# mgcp-host-name-sdp

- Found by the connectors tester, a model, on release 0.3.0.
- Trigger: The SDP in a gateway's response to CRCX has a host name as its address.
- Effect: call a: 195 of 199 packets missing without a gap.
- Cause: `MgcpHandler::apply_response` in src/signaling/mgcp_handler.cpp ignores `SessionDescription::has_host_name`. Only SIP
  opens `unreadable_sdp`.
- Fix: SIP and MGCP share `check_description`, which opens the gap.
- Test: `tests/data/split-cases/mgcp-host-name-sdp`.
- Cost: no change to stored calls or to the protocol. Speed and memory were not measured.
