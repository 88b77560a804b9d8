# Legs that are linked late lose the order of simultaneous packets

- **Found by** the signaling developer, a model, with the test of [from-tag-after-answer](from-tag-after-answer.md).
- **Symptom.** Packets of two legs that one interface captured in the same microsecond could be in either order in the dump.
- **Cause.** `take_tie_rank` ordered packets only within a call, and the legs were separate calls at their capture.
- **Fix.** Every packet has its rank among all packets of its node and microsecond.
- **Test.** `test_late_link_keeps_the_order_of_simultaneous_packets`.
- **Cost.** With these ranks added to the corpus of `block_benchmark`, blocks grow by 0.1% for 300 calls and by 0.2% for 1,200 calls of the
  carrier mix. A busier node has more ties. Calls that are already stored keep their order.
