# relay-forwards-foreign-stun

- Found by the carrier test, on the unreleased 0.4.0 (seed 3508, call 1162).
- Trigger: rtpengine latches onto another call's sender, and forwards its STUN keep-alive into the session.
- Effect: 1 foreign packet.
- Cause: A copy of another call's packet counted as a coincidence unless it had an SSRC, even on a relay that is known from its
  control.
- Fix: On such a relay, an equal packet of any protocol is a copy.
- Test: `test_carrier_recordings.py`, with `relay-forwards-foreign-stun`.
- Cost: none measured.
