# early-media-in-previous-call

- Found by testers, all models, on release 0.3.0 (P2).
- Trigger: Media leads its SDP by over 1 s, or leaves a relay port that no SDP has disclosed yet, and the port had a previous
  call.
- Effect: The packets are in the previous call's dump.
- Cause: The first of ten rules that matched decided a stream at an age of 1 s, and an unanswered offer had no binding on the
  answering node.
- Fix: An unanswered offer is a candidate, and a stream gets an owner only when all other candidates are eliminated. See
  ../attribution-by-elimination.md.
- Test: `tests/data/split-cases/reuse-early-media-*` and `rtpengine-early-media-*`
- Cost: Undecided packets are withheld with a gap. The journal entry has the CPU cost.
