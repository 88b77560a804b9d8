# Two findings claimed what the packets do not show

**Voicemail.** Two executions give equal captures. The callee sends RTP for 12 s and then none, the caller continues, and no RTCP is readable.

1. The callee is voicemail, which has played its greeting and records.
2. The callee's media has failed, and the caller hears nothing.

Dropping the finding would miss the second, which is the fault that users look for. It stays, with `is_certain: false` and a message that names the first.
Test: `test_stop_that_may_be_voicemail_states_the_doubt`.

**Reported loss.** The packets that the receiver had reported as lost were divided by those of the whole stream, so 20% until a last report at 10 s of 40 s read as 5%.
The loss can have stopped or continued after that report. `reported` and its finding now cover the time until it, which is `receiver_rtcp.end`.
Test: `test_reported_loss_is_that_of_the_time_until_the_last_report`.
