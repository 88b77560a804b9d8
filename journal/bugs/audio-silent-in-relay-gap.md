# The WAV was silent during a relay's gap

**Found by** the models that reviewed release 0.3.0. The gateway's copy of the audio was in the dump.

**Cause.** A channel was decoded from one capture point.

**Fix.** During a node's gaps, the audio comes from other nodes' copies. A network loss stays silent.

**Test.** `WavWriterTest.FillsAGapWithAnotherNodesCopyButNotANetworkLoss`.
