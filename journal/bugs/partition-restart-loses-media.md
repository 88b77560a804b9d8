# A restart during a partition lost the media that awaited its bindings

Found by the sniffer tester, a model.

**Symptom.** 9,261 of 114,486 observations were in `late_binding` gaps, although the restart fitted in the rings.

**Cause.** A checkpoint omitted the packets of deferred tracks.

**Fix.** A checkpoint holds the packets that await an owner and are not yet stored.

The engine tester, a model, then exceeded the checkpoint's limit with 400 calls. Retained packets beyond 16 MiB are now stored at once.

**Still open.** The last two slices are not yet retained, and need about 400 kB per call. Beyond some 150 calls that all await their
bindings, a restart loses the rest of those slices, with gaps. The replay of the previous log file has these packets and could store them.

**Test.** `RestartInPartitionTest`, and `KnownIssue.RestartInPartitionLosesTheLastSlicesThatExceedTheCheckpoint`. Two tests assumed a checkpoint without packets. `ReplayFromAnyCheckpointGivesSameFragments` now also
compares the packets of earlier slices, and `RestartLosesNoDeferredMediaSilently` exceeds the checkpoint's limit.

**Cost.** A checkpoint grows by up to 64 MiB while bindings are missing.
