# Hours without index nodes give a needless gap

Open. Found by `callcap-simulate --dedicated 31000861`.

**Symptom.** A call near the end of the outage has gaps on a sniffer that the plan never stops.

**Cause.** Not traced in full. The failing run logs "discarding the packets that were logged while the time was unconfirmed", which a node does when its time needs a step of over 100 ms.
The same plan passes, without that message, if the outage lasts 9,000 s instead of 11,000 s, so the drift of the clocks probably decides.

**Test.** `test_call_after_hours_without_index_nodes_has_no_gap`, with one fault and one call.
