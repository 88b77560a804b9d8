# RTP that arrived more than 16 packets late gave `packet_loss`

**Found by** the audio tester, a model. Packets that were 70 packets late gave 8.8% loss, although all arrived.

**Cause.** Such packets can be those of another sender with an equal SSRC, so they form a stream of their own, which is withheld. The loss
estimate took every `ambiguous` gap during a stream for that of an unrelated stream.

**Fix.** The gap of a stream that shares its addresses and SSRC with an earlier one names that SSRC. Like any capture gap, it then excuses
the missing sequence numbers. A larger reordering distance was rejected, because that distance also decides attribution.

**Test.** `test_reordered_packets_are_no_loss` in `tests/integration/test_audio_findings.py`.

**Cost.** A field in `GapRecord`. Real loss of that stream during such a gap is not reported. The late packets are still withheld.
