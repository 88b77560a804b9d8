# malformed-start-line

- Found by the connectors tester, a model, on release 0.3.0.
- Trigger: An INFO in a dialog is answered with status 701. The response has the call's Call-ID and tags.
- Effect: call a: 1 of 192 packets missing without a gap.
- Cause: `parse_start_line` in src/protocol/sip.cpp rejects the line, so the message is not SIP, is not counted as malformed and
  is in no dump.
- Fix: A response with a status over 699 is counted as malformed and kept in its call. One under 100 is still not SIP.
- Test: `tests/data/split-cases/malformed-start-line`.
- Cost: no change to stored calls or to the protocol. Speed and memory were not measured.
