# A jump of the RTP timestamp moved a party's earlier audio in the WAV

- **Found by** a tester of the fixes, a model. The fix of [audio-burst-after-long-stall](audio-burst-after-long-stall.md) caused it.
- **Symptom.** A call of 20 s gave a file of 80 s, with the parties 60 s apart.
- **Cause.** One early packet, or a series of small jumps, counted as a burst.
- **Fix.** A burst must have delivered 0.1 s more audio than the time in which it arrived.
- **Test.** `WavJumpTest`.
- **Second fix.** A jump within about 1 s of a delay spike still counted as part of that burst. A jump now starts a run at its arrival, unless the whole run so far
  arrived faster than it plays. Starting a run at every jump would cut a stalled sender's burst at each of its pauses. The test is `WavSpikeTest`.
- **Cost.** A stream that starts late and catches up at under 9/8 of its rate is positioned by its arrival.
