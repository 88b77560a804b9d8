# hep-log-read-as-rtpproxy

- Found by the connectors tester, a model, on release 0.3.0.
- Trigger: A SIP server sends a HEP log (type 100, with the Call-ID as correlation ID) to a collector node. The text is `INFO:
  dispatcher selected gateway 2`: its second word starts with d.
- Effect: 2 dumps, expected 1; call a: 2 of 198 packets missing without a gap.
- Cause: `Tracker::Implementation::handle_hep_payload` in src/signaling/tracker.cpp ignores the HEP protocol type and tries every
  parser. `parse_rtpproxy_command` reads the text as a D command, and `RelayHandler::open_session_leg` opens a leg whose Call-ID
  is the third word. Plain UDP text between two nodes, such as syslog with `DEBUG:`, also creates such a call.
- Fix: HEP logs and RTCP reports are not parsed as signaling, and rtpproxy's syntax is checked.
- Test: `tests/data/split-cases/hep-log-read-as-rtpproxy`.
- Cost: no change to stored calls or to the protocol. Speed and memory were not measured.
