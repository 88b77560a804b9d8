# A restart during a partition lost the media that awaited its bindings

Found by the sniffer tester, a model.

**Symptom.** 9,261 of 114,486 observations were in `late_binding` gaps, although the restart fitted in the rings.

**Cause.** A checkpoint omitted the packets of deferred tracks.

**Fix.** A checkpoint holds the packets that await an owner and are not yet stored.

**Test.** `RestartInPartitionTest`. Two tests assumed a checkpoint without packets. `ReplayFromAnyCheckpointGivesSameFragments` now also
compares the packets of earlier slices, and `RestartLosesNoDeferredMediaSilently` exceeds the checkpoint's limit.

**Cost.** A checkpoint grows by up to 64 MiB while bindings are missing. Packets beyond that are still lost, with gaps.
