# music-server-false-one-way

Found by the audio tester, a model, as a regression of `held-leg-hides-one-way-audio`. Music on hold from a server
that answers sendrecv gave `one_way_audio` and `media_not_forwarded`.

**Cause.** The server counted as the held caller's partner.

**Fix.** A leg that exists only during a hold, and whose callee sends audio and gets none, adds no talk time.

**Test.** `SendrecvMusicServerDoesNotReplaceAHeldParty` in `tests/unit/findings`.

**Cost.** A real third party that gets no packet at all during another's hold looks the same and has no finding, as in
release 0.3.0.
