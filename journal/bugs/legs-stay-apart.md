# legs-stay-apart

- Found by testers, all models, on release 0.3.0 (P7).
- Trigger: A click-to-dial parent, third-party call control, a Call-ID that is masked or passes an SBC twice, or a 200 OK without
  an ACK.
- Effect: One call is several dumps, or stays open for 4 hours.
- Cause: The linking rules accepted only a parent whose INVITE the node had received, with few kinds of evidence, and no timer
  ended an unacknowledged answer.
- Fix: The further rules of docs/correlation.md, and an ACK timeout of 32 s. See ../signaling-evidence.md.
- Test: `tests/data/split-cases/click-to-dial-parent-header`, `third-party-control-direct-media`, `masked-call-id-short-tag` and
  `root-call-id-through-sbc-twice`, and `test_unacknowledged_answer_ends_at_ack_timeout`
- Cost: Not measured by itself.
