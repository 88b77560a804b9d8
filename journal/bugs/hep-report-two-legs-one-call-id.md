# hep-report-two-legs-one-call-id

- Found by the connectors tester, a model, on release 0.3.0.
- Trigger: A B2BUA keeps the Call-ID and changes the From tag, which the `call_id` rule links. It sends three RTCP reports by HEP
  with that Call-ID as correlation ID.
- Effect: call a: 3 of 381 packets missing without a gap.
- Cause: `LegTable::find_only_leg` in src/signaling/leg_table.cpp returns null if two legs have the Call-ID, also if they are of
  one call. `handle_hep_payload` and `RelayHandler::open_session_leg` then drop the packet.
- Fix: The same capture already passes since 48022ca. The responsible change was not isolated.
- Test: `tests/data/split-cases/hep-report-two-legs-one-call-id`.
