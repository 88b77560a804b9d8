# relay-loses-session-and-reuses-port

- Found by the carrier test, on the unreleased 0.4.0 (seed 3509, calls 198 and 2145).
- Trigger: After two failovers, rtpengine has lost a long call's session and gives its port to another call. It latches onto the
  old call's sender, and plays the new call's announcement there.
- Effect: 25 foreign packets in one call, and their silent loss in the other.
- Cause: Only a command released a relay port. The old call had none, and its sender still ran, so it still held the port for what
  the relay sent.
- Fix: The port's next session releases it too (`is_released_by_relay`).
- Test: `test_carrier_recordings.py`, with `relay-loses-session-and-reuses-port`.
- Cost: The 25 packets are withheld in an `ambiguous` gap.
