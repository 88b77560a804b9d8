# audio-of-unknown-direction

Found by a model that read the WAV writer. Streams of unknown direction all went to the caller's channel, and
overwrote each other.

**Cause.** The channel followed from the direction alone.

**Fix.** Such a hop takes the channel that its addresses or its SSRC have on other hops.

**Test.** `OppositeHopsOfUnknownDirectionDoNotShareAChannel` in `tests/unit/dump`.

**Cost.** None.
