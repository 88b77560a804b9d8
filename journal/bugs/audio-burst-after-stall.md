# audio-burst-after-stall

Found by the page tester, a model. A sender that stalled and then sent a burst lost 0.5 s in the WAV.

**Cause.** A packet over 0.5 s from its arrival time is moved to that time, so a long burst overwrites itself.

**Fix.** Late audio waits for up to 10 s. It keeps the position of its timestamps if its sender catches up, and is
otherwise moved by its smallest delay.

**Test.** `BurstAfterAStallKeepsItsTimestamps` in `tests/unit/dump`.

**Cost.** A download holds 20 s of samples, 640 kB for two channels. A sender that takes over 10 s for its stall or to
catch up still loses audio in the WAV.
