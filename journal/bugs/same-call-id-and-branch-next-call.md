# same-call-id-and-branch-next-call

- Found by the connectors tester, a model, on release 0.3.0.
- Trigger: A device with constant identifiers loses power during a call. Two minutes later it calls another number with the same
  Call-ID, From tag, CSeq and Via branch. The callee's tag and port are new.
- Effect: 1 dumps, expected 2; call a: 142 foreign packets; call b: 140 foreign packets.
- Cause: `starts_new_call` in src/signaling/dialogs.cpp takes an INVITE with a known transaction for a retransmission, however
  long ago that transaction ended, and whatever its Request-URI.
- Fix: An INVITE that repeats a transaction after 40 s, or with other numbers, starts a new call.
- Test: `tests/data/split-cases/same-call-id-and-branch-next-call`.
- Cost: no change to stored calls or to the protocol. Speed and memory were not measured.
