# Findings that the carrier test does not expect

Open. About 12 of 125,000 calls on a loaded machine had one: `packet_loss`, `late_packets`, or `one_way_audio` with `media_not_forwarded`.

`split` repeats the finding on 7 of the 9 recordings that were tried, so those do not depend on the cluster's timing. A relay on a loaded machine can really stall or drop packets,
and then the label is wrong instead. Nobody has compared the packets with the findings yet.

**Test.** The recordings `finding-of-*` in `test_carrier_recordings.py`.
