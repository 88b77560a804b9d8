# answer-after-early-update

- Found by the connectors tester, a model, on release 0.3.0.
- Trigger: A gateway answers with 183 and SDP. The caller sends PRACK and an UPDATE with SDP. The 200 OK to the INVITE then has
  another port, which the media uses.
- Effect: call a: 195 of 290 packets missing without a gap.
- Cause: `Negotiation::add_sip_message` in src/signaling/negotiation.cpp keeps one sequence number per party. The UPDATE raises
  it, so the SDP of the INVITE's final response is ignored.
- Fix: The pending INVITE is tracked apart from later transactions. If its final response repeats an answer that an UPDATE
  replaced, both addresses are bound.
- Test: `tests/data/split-cases/answer-after-early-update`.
- Cost: no change to stored calls or to the protocol. Speed and memory were not measured.
