# continuing-sender-behind-nat

- Found by testers, all models, on release 0.3.0 (P3).
- Trigger: A sender behind a NAT keeps its addresses, SSRC and numbering into its next call.
- Effect: The next call's audio is in the previous dump.
- Cause: Continuity of a stream outranked the next call, whose SDP has only a private address.
- Fix: The stream is split when another call obtains its port. If both calls fit, it is withheld until its lifetime shows the
  owner. See ../attribution-by-elimination.md.
- Test: `tests/data/split-cases/reuse-sender-continues-behind-nat` and `rtpengine-sender-continues-into-brief-call`
- Cost: Both calls can have an `ambiguous` gap around the change.
