# audio-prompt-replaces-party

Found by the page tester, a model. An SBC's prompt replaced 4 s of an SRTP caller in the WAV.

**Cause.** Unencrypted G.711 was preferred to any other hop, also if it was no copy of that hop.

**Fix.** An output with another SSRC is preferred to its input only if it lasts for three quarters of it.

**Test.** `PromptDoesNotReplaceAPartyWithALessPreferredCodec` in `tests/unit/dump`.

**Cost.** A longer prompt, or one within the relayed stream, still replaces the party.
