# incomplete-message-gap-too-short

- Found by the connectors tester, a model, on release 0.3.0.
- Trigger: The capture lacks the TCP segment with the SDP of a 200 OK to a re-INVITE. That SDP moves the gateway's port, and the
  call lasts another 18 s.
- Effect: call a: 494 of 990 packets missing without a gap.
- Cause: `handle_sip_message` in src/signaling/sip_handler.cpp publishes `incomplete_message` for the 9 s before the timeout only.
  Its message says that a media address may be hidden, but unlike `unreadable_sdp` it is no `OpenGap` and does not last to the end
  of the leg.
- Fix: An incomplete offer or answer gives a gap on every node until the call ends, unless a complete copy preceded it.
- Test: `tests/data/split-cases/incomplete-message-gap-too-short`.
- Cost: no change to stored calls or to the protocol. Speed and memory were not measured.
