# dtls-hop-silences-party

Found by the page tester, a model. A DTLS-SRTP party was silent in the WAV, although the next hop had its audio with
SDES keys.

**Cause.** Every encrypted hop counted as decryptable if any leg had a key, and the upstream hop is preferred.

**Fix.** A hop has keys only if its own leg has, and its endpoints did not exchange DTLS.

**Test.** `OnlyTheLegWithKeysIsPlayable` in `tests/unit/findings`.

**Cost.** None.
