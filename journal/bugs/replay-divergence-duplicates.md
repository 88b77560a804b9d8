# A replay put packets into other tracks than the live engine

Found by the sniffer tester, a model. The capture tester, also a model, found it as takeover-drops-other-calls-packets.

**Symptom.** After an 8 s pause, up to 9 of 20 dumps had duplicates, and others lacked packets with no gap.

**Cause.** Stream slots were predicted once per block of 32 observations, and a replay forms other blocks. A track's key was its
position in the slice, so one different track changed the keys of all later ones. The header cache, the time of packets that are not
logged and the size of control entries also differed in a restored engine.

**Fix.** A prediction is repeated when the header cache changes. A key is a hash of the stream's key. The checkpoint or the log
holds the other state.

**Test.** `ReplayEquivalence.*`, and the inputs in `tests/data/fuzz/engine_fuzzer`.

**Cost.** One comparison per packet. A track key takes up to 4 bytes instead of 1 or 2.
