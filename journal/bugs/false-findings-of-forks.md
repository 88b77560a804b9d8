# Two false findings in the carrier test

Both were the product's, and the machine's load had no part in them.

| Finding | Cause | Fix |
|---|---|---|
| `packet_loss` | The relay sent 13 packets to another fork, and later moved the stream to a new port. The first RTCP report on that port counted them, because its count is cumulative | The first report is ignored if the receiver had the SSRC on an earlier hop |
| `media_not_forwarded` | Audio left from a port that only a later SDP for T.38 announced, so that hop counted as fax | A later SDP for fax does not describe RTP |

**Test.** `test_recording_has_no_wrong_answer`.
