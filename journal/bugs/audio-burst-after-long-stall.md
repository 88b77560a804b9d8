# The WAV lacks part of a burst after a long stall

**Found by** the model that fixed `audio-burst-after-stall`. The clients tester, a model, saw it in streams that start with
a burst. The dump had all packets.

**Cause.** The first packet of a stream, or the first after a stall of over 10 s, took the position of its arrival. The rest of
the burst was then too early, and overwrote earlier audio.

**Fix.** Packets whose timestamps fit their arrival form a run, and a burst moves its whole run back: to the position of its timestamps
after a stall, and otherwise as far as the channel is empty. The header is written with the first samples, so a burst can also precede
the file's start.

**Rejected.** A second pass over the dump doubles the reads, and still has to hold the other channel for the length of the stall.

**Test.** `WavStallTest`, `TimestampJumpIsNoBurst` and `BurstOfANewStreamDoesNotReplaceThePreviousOne` in `tests/unit/dump`.

**Cost.** A download holds up to 5 minutes of samples: 12 MB for two parties and at most 24 MiB, which count in the download budget.
Its first byte waits until they are decoded. A stall and its burst must together be shorter than that.
