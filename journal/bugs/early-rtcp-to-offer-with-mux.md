# early-rtcp-to-offer-with-mux

- Found by the carrier test, on the unreleased 0.4.0 (seed 3515, call 1788).
- Trigger: An offer has `a=rtcp-mux`. The answerer does not support it, and sends RTCP to the offer's RTCP port before its answer.
- Effect: 1 packet lost without a gap.
- Cause: The binding of an unanswered offer took the offer for both sides, so it assumed that both multiplex.
- Fix: That binding has both ports, as RFC 5761 requires of the offerer.
- Test: `test_carrier_recordings.py`, with `early-rtcp-to-offer-with-mux`.
- Cost: none measured.
