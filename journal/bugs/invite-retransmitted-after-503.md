# invite-retransmitted-after-503

- Found by the capture tester, a model, on release 0.3.0.
- Trigger: A gateway's INVITE gets a stateless 503. The gateway retransmits it with the same branch, and the peer answers that
  copy.
- Effect: call a: 156 of 164 packets missing without a gap.
- Cause: `end_attempt` in src/signaling/dialogs.cpp erases the offer at the 503. `DialogUpdate::apply_message` finds the ended
  attempt for the retransmission and does not apply its SDP, so the 200 OK opens a dialog that lacks the gateway's address.
- Fix: An attempt keeps the offer of an INVITE that follows its rejection, and resumes if that is accepted.
- Test: `tests/data/split-cases/invite-retransmitted-after-503`.
- Cost: no change to stored calls or to the protocol. Speed and memory were not measured.
