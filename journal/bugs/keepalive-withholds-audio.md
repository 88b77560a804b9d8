# keepalive-withholds-audio

- Found by the SIP tester, a model, after the fix of `stale-sender-with-other-codec`.
- Trigger: In a call of under 10 s, a phone sends RTP keep-alives with their own SSRC and an unannounced payload type.
- Effect: The keep-alives and all of the caller's audio were withheld: 388 of 765 packets.
- Cause: That fix took every unannounced payload type for audio, and withheld both streams.
- Fix: Only the stream with the unannounced type is withheld, and only if its packets have over 4 bytes of payload; see silent-stale-sender.
- Test: `tests/data/split-cases/keepalive-with-unannounced-type`.
- Cost: none.
