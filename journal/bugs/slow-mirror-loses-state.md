# A restart on an empty disk lost the state if the mirror was slow once

**Found by** the engine tester, a model. On a loaded machine, 2 of 12 relays logged "cannot ask store41 for a copy: no response within
500 ms", and 21,277 observations of their calls in progress were in gaps.

**Cause.** With rings that were still filling, `load_current_log` asked each candidate once. So it did with new rings and an empty disk,
unless some candidate had a copy. A read of the copy was never repeated either.

**Fix.** If the first answers give no usable log, the sniffer repeats the unanswered queries for 3 s, which is about what the rings of a busy relay hold, or for 2 s with new rings and an empty disk. It
repeats two failed reads.

**Tests.** `MirrorTailTest.RestartWaitsForAMirrorThatMissesTheFirstQuery` and `RestartRepeatsAReadOfTheCopyThatTimesOut`.

**Cost.** If the mirror has really failed too, capture resumes that much later, and the rings of a busy relay can overflow meanwhile.
