# A restart during a partition lost the media that awaited its bindings

Found by the sniffer tester, a model.

**Symptom.** 9,261 of 114,486 observations were in `late_binding` gaps, although the restart fitted in the rings.

**Cause.** A checkpoint omitted the packets of deferred tracks.

**Fix.** A checkpoint holds the packets that await an owner and are not yet stored.

The engine tester, a model, then exceeded the checkpoint's limit with 400 calls. Retained packets beyond 16 MiB are now stored at once.

The last slice before a checkpoint is not yet retained, and needs about 400 kB per call, so a restart still lost it beyond some 150 calls.
The previous process, or the replay of its log file, stored those packets as withheld, but the restored engine did not claim them. The
checkpoint now has the key and packet count of each omitted track, which identify the stored one. If that is absent, the claim stays a gap.
That left 86 of 5.9 million observations missing. Tracks with several ranges are not stored, so they now enter the checkpoint first.

The test for that showed a second cause. The restored engine counted the checkpoint's packets as deferred 2 s sooner than the original
engine had. It then saw no spare memory, and discarded every stream that awaited a binding from a node without periodic watermarks.
Only retained tracks count now.

**Test.** `RestartInPartitionTest`, and `SnifferClusterTest.RestartInAPartitionKeepsTheUnboundMediaThatExceedsTheCheckpoint`. Two tests assumed a checkpoint without packets. `ReplayFromAnyCheckpointGivesSameFragments` now also
compares the packets of earlier slices, and `RestartLosesNoDeferredMediaSilently` exceeds the checkpoint's limit.

**Cost.** A checkpoint grows by up to 64 MiB while bindings are missing. The record of a track that was decided late has one more key.
