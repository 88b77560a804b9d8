# One-way audio after a long wait in a queue has no finding

**Found by** a model that tested the fixes. Open. A PBX plays music for 30 s, bridges an agent for 20 s with the same SSRC, and sends the
agent nothing.

**Cause**, by reading. `CallMedia::is_relayed` decides for a whole hop, by the majority of its packets, so the PBX counts as the
caller's endpoint. A stream record does not say when its packets were copies. No fix was attempted.

**Test.** `test_unforwarded_audio_is_found_after_music_with_the_same_ssrc[30]`, an expected failure.
