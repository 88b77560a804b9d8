# A second kill during the replay lost packets, and a blackout lost all call state

**Found by** a reviewer, a model, in the journal of the sniffer's recovery.

**Cause.** A restarting sniffer moves packets out of a ring that is over half full, and they were only in its memory until it had
logged them. And after all nodes had lost power, no mirror vouched for its copy, so every sniffer began without state.

**Fix.** Moved packets are written to `ring-spill` before their ring space is released, and the next process reads that file before
the rings. It is not synced, because the rings do not survive a power loss either. A restarted mirror's copy confirms a local log that ends
within 3 s of it.

**Tests.** `SnifferClusterTest.KillsDuringTheReplayLoseNoDrainedPacket` and `SnifferClusterTest.PowerLossOfAllNodesResumesTheCallsInProgress`.

**Cost.** One more copy of the moved packets, in the page cache. On a full disk, or with new rings, a second kill still gives a gap.
