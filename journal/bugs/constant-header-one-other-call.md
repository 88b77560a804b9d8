# constant-header-one-other-call

- Found by the connectors tester, a model, on release 0.3.0.
- Trigger: A gateway has one incoming call in progress whose INVITE had `X-CID: <null>`. It then originates an unrelated call,
  with other numbers, whose INVITE has the same constant.
- Effect: 1 dumps, expected 2; call a: 1 legs of other calls, 141 foreign packets, packets of gw1/eth0.pcap out of order; call b:
  1 legs of other calls, 290 foreign packets, packets of gw1/eth0.pcap out of order.
- Cause: `find_parent` in src/signaling/linking.cpp takes one match for proof, and `is_corroborated` waives the comparison of
  numbers when the sender received the candidate's INVITE. The candidate need not be pending. A constant is recognized only while
  two or more calls carry it.
- Fix: A value that two legs merely share needs corroboration by numbers or time, as docs/correlation.md states. A B2BUA that
  rewrites both numbers can now get `ambiguous` gaps instead of a link.
- Test: `tests/data/split-cases/constant-header-one-other-call`.
- Cost: no change to stored calls or to the protocol. Speed and memory were not measured.
