# A stall of HEP after a call without RTP gave it the next call's audio

Found by the history tester, a model.

**Symptom.** A gateway's call is rejected, its copies stall for 3 s, and the next call gets its port. All 1,044 RTP packets of the
second call were in the first dump.

**Cause.** Only streams with one of two suspicious patterns waited for late copies.

**Fix.** Every stream on a binding from HEP waits until the copy of a message that was sent after its start has arrived, or for 30
s. Each watermark carries that time, so a node that gets the binding from another applies the same rule. At first it waited only if the
stream's peer was in no SDP, which failed if both ports were reused.

**Test.** `test_stall_after_a_call_without_media` in test_split_late_hep.py.

**Cost.** If the HEP sender has few calls, the first 30 s of such a call's media stay in memory, and a provisional dump has a gap for
them.
