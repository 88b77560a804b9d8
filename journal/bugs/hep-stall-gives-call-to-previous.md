# A stall of HEP gave a call's media to the previous call

Found by the second signaling tester, a model.

**Symptom.** HEP copies stall once for 3 s. Meanwhile a call ends, and the next call gets its gateway port. All 744 RTP packets of
the second call were in the first call's dump.

**Cause.** The verdict was final before the first late copy showed that there was a delay.

**Fix.** RTP that starts over 3 s after a binding from HEP waits until the binding ends, or for the 30 s that a copy can be late.

**Test.** The split case `hep-stall-gives-call-to-previous`.

**Cost.** Such a stream stays in memory that long, and a provisional dump has a gap for it. Each binding takes 8 more bytes.
