# A relay's backlog appears minutes after the recovery

**Found by** simulation seed 6019100, which 0.5.0 passes. An earlier build failed it too.

A relay receives nothing for an hour. It publishes its log, and a call of that hour is sealed with gaps and 21,930 packets. 270 s later, after another relay is destroyed, a new revision has 60,130:
the relay's session now starts 19 minutes earlier, and its streams are in the call. The first revision had gaps for that time.

**Cause.** The relay and the gateway had first seen the stream at different packets, so the relay had to request the gateway's verdict. It did so 3 s after the partition, but its sender dropped that update.
Each RTCP packet of an undecided stream is a range, for which the gateway had queued a request at every doubling of its age. The relay answered each of these 9,000 requests with all later ranges, in one update, which
alone exceeded the 32 MiB limit of the backlog. The relay's next request was due when the range's age reached 4,096 s. The destroyed relay had no part in it.

**Wrong guesses.** The 5 minutes for which a contested range stays provisional, and a request that was never made. Both fitted the times.

**Fix.** The requests for one stream that an engine reads at one time share an answer.

**Test.** `Partition.QueuedRequestsForOneStreamShareAnAnswer`: 100 reports gave an update with 39,283 ranges, and now give at most 200. The seed passes.

**Cost.** One map lookup per answered request. The requests themselves are still queued.
