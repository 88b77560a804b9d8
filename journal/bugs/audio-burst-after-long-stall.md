# The WAV lacks part of a burst after a long stall

**Found by** the model that fixed `audio-burst-after-stall`. Open. The clients tester, a model, saw it in streams that start with
a burst. The dump has all packets.

**Cause.** The first packet of a stream, or the first after a stall of over 10 s, takes the position of its arrival. The rest of
the burst is then too early, and overwrites earlier audio.

**Attempted.** Late audio waits for 10 s. A longer wait only moves the limit, and costs 64 kB per second and download. Appending
the burst would delay the channel and cut its end, because the file's length is sent first. A second pass over the dump was not
implemented.

**Test.** `WavWriterTest.BurstAfterALongStallKeepsItsTimestamps` and `BurstAtTheStartKeepsItsTimestamps`, expected failures.
