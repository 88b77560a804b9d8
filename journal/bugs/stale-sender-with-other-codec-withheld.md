# A stale sender with another codec is withheld

**Found by** simulation seed 8019823, after the fix of [stale-sender-with-other-codec](stale-sender-with-other-codec.md). Open, and not attempted.
270 of 27,934 observations are in `ambiguous` gaps without a fault, against a limit of 0.1%.

**Cause.** A relay outside the cluster forwards the stale sender in the session of the next call. The receiving node withholds such a second stream if it lasts under 10 s.

**Test.** `test_stale_sender_with_another_codec_is_rarely_withheld` expects the failure. Its plan has no fault during the calls.
