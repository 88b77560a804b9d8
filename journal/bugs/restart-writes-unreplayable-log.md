# After a restart under unrelated UDP, a relay wrote a log that could not be replayed

**Found by** the history tester, a model. A second restart 4 s after the first logged "invalid log entry", lost 26,164 observations and
gave 246 of 676 calls gaps. A destruction lost 4 s that the mirror had acknowledged.

**Cause.** A restarted engine encodes the current slice again, and appends to the original file with its own track numbers, RTP
predictors and copy distances. That assumed that both encodings are equal. But a checkpoint omits the packets of a flood, so its
streams expired at other times in the replay, and other packets were aggregated into other tracks.

**Fix.** Before its first packet, a restarted engine logs a resume entry with all the state that its later entries need. The log's
validity no longer depends on an exact replay. Making the replay exact would need every buffered packet in the checkpoint.

**Test.** `ReplayEquivalence.ContinuedLogIsReadableIfTheReplayHadOtherTracks`.

**Cost.** About 85 bytes of log for each track of the slice, once per restart.
