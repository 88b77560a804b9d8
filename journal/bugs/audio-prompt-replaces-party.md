# audio-prompt-replaces-party

Found by the page tester, a model. An SBC's prompt replaced 4 s of an SRTP caller in the WAV.

**Cause.** Unencrypted G.711 was preferred to any other hop, also if it was no copy of that hop.

**Fix.** The first fix preferred an output only with its input's SSRC or three quarters of its duration, which a prompt
can have too. Now a decodable input always takes precedence. If it is encrypted, the output is used while none of its
packets can be decrypted.

**Test.** `PromptWithThePartysSsrcDoesNotReplaceIt` and `RelayOutputReplacesAnEncryptedPartyOnlyWithoutItsKey` in
`tests/unit/dump`.

**Cost.** Audio is decrypted and decoded also where a G.711 copy exists.
