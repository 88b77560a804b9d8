# tcp-late-retransmission

- Found by the capture tester, a model, on release 0.3.0.
- Trigger: The path to a TCP peer fails during a call. The last segment of an INFO is retransmitted with exponential backoff, the
  last time after 51 s.
- Effect: call a: 1 of 156 packets missing without a gap.
- Cause: `StreamFlow::add_packet` in src/protocol/stream_flow.cpp forgets the owner of the bytes after `kHistoryDuration`, and the
  segment alone holds no start line.
- Fix: Each retransmission extends the time for which the owner of its bytes is kept. An idle connection stays in memory for 128 s
  instead of 32 s.
- Test: `tests/data/split-cases/tcp-late-retransmission`.
- Cost: no change to stored calls or to the protocol. Speed and memory were not measured.
