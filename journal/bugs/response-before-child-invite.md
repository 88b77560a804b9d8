# response-before-child-invite

- Found by the connectors tester, a model, on release 0.3.0.
- Trigger: A B2BUA's outgoing leg uses TLS and has `X-CID`. Two threads send the HEP copies, and that of the 100 Trying precedes
  that of the INVITE by 0.2 ms.
- Effect: 2 dumps, expected 1; call a: 1 of 2 legs missing, 190 of 379 packets missing without a gap.
- Cause: The response creates an attempt in `DialogUpdate::apply_message`. `link_by_invite` in src/signaling/linking.cpp calls
  `link_new_leg` only if `leg.attempts` is empty. The INVITE's offer is not applied either, because its attempt exists.
- Fix: The first INVITE that is seen links its leg and supplies its offer, also after a response.
- Test: `tests/data/split-cases/response-before-child-invite`.
- Cost: no change to stored calls or to the protocol. Speed and memory were not measured.
