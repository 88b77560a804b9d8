# A repeated packet on two interfaces moved times in the dump

- **Found by** the storage tester, a model.
- **Symptom.** A node captured each packet on two interfaces, and the sender repeated an RFC 2833 end packet or a STUN request. Packets were
  then received before they were sent, or a node's times moved by up to 200 ms although the clocks were equal.
- **Cause.** `PacketMatcher` paired sent and received copies in order and ignored the interface, so the second observation of one copy was matched
  with the next copy. Matching by time already hid this when the fix was made, unless a lost copy made the two counts equal.
- **Fix.** A node's observations on different interfaces within 5 ms count as one copy.
- **Tests.** `tests/unit/dump/causality_test.cpp`.
- **Cost.** One more pass over groups of three or more observations. Not measured.
