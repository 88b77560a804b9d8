# audio-dynamic-payload-type

Found by a model that read the WAV writer. G.711 under a dynamic payload type was listed as playable and gave
silence.

**Cause.** Only Opus was looked up in the SDP.

**Fix.** The hop's own codec is looked up first.

**Test.** `DecodesG711WithADynamicPayloadType` in `tests/unit/dump`.

**Cost.** None.
