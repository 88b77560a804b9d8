# retry-with-to-tag

- Found by the connectors tester, a model, on release 0.3.0.
- Trigger: After a 407, the caller repeats the INVITE with the To tag of that response, which some user agents do. The gateway
  answers with a new tag. The call ends with a BYE.
- Effect: call a: 184 of 192 packets missing without a gap, unexpected gap (end_of_input) over 0 missing packets.
- Cause: `DialogUpdate::apply_dialog_message` in src/signaling/dialogs.cpp takes the retry for a re-INVITE and opens a dialog with
  the 407's tag. The answer has another tag, so it is ignored, and the BYE does not end the first dialog.
- Fix: An INVITE with the To tag of a rejection is an initial INVITE.
- Test: `tests/data/split-cases/retry-with-to-tag`.
- Cost: no change to stored calls or to the protocol. Speed and memory were not measured.
