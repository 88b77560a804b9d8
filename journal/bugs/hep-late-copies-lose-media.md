# hep-late-copies-lose-media

- Found by the connectors tester, a model, on release 0.3.0.
- Trigger: A gateway's SIP uses TLS, and its HEP copies leave 2 s late, as after a queue or a TCP retransmission. The gateway's
  media is captured on time.
- Effect: call a: 76 of 390 packets missing without a gap.
- Cause: The call starts at the capture time of the INVITE's copy (`Tracker::Implementation::handle_hep_payload`; the HEP
  timestamp is not read). Media from before that time is not attributed, and no gap covers it.
- Fix: The call's start is moved back to the HEP timestamp, by at most 30 s. A copy without a usable timestamp gains nothing.
- Test: `tests/data/split-cases/hep-late-copies-lose-media`.
- Cost: no change to stored calls or to the protocol. Speed and memory were not measured.
