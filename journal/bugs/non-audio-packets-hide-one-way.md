# non-audio-packets-hide-one-way

Found by the page tester, a model. Keepalives, BFCP or two digits from a caller without audio suppressed
`one_way_audio`.

**Cause.** Any UDP or TCP stream of over 20 packets, and any hop with only events, counted as possible audio.

**Fix.** In a call with RTP audio, other streams count only in an image section, or in an audio section with over 5
packets per second. Events never count.

**Test.** `KeepalivesControlProtocolsAndDigitsAreNoAudio` in `tests/unit/findings`.

**Cost.** None.
