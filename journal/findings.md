# Findings from stream statistics

**Problem.** Findings must be searchable, so they are computed at sealing for 1,500 calls per second. That rules out
reading packets: the rules get only each stream's time range and counters.

The first rules were set algebra on time ranges, such as "received by a relay, minus sent by it, minus its gaps, within talk
time". They named the right direction and hop on the recorded calls at the first run. Generated traffic then showed where a
range misleads:

| Run | Result | Cause | Change |
|---|---|---|---|
| 30 seeds | False findings in 9 seeds | A sender that runs on after BYE is not forwarded, which looked like loss inside the relay. Streams with equal SSRCs are reported in many short ranges | Exclude packets after the call or sent elsewhere; join ranges up to 200 ms apart |
| 90 new seeds, 31,660 calls | 3,914 of 3,914, none false | The generator had no silence suppression yet, so this result said less than it seemed to | |
| With silence suppression | False `media_not_forwarded` | A stream is "active" while it is silent | Require the packet counts to confirm the loss |
| 48 seeds, 9,084 calls | At least 6 false | Packets after the call supplied the missing count | Subtract them |
| 100 new seeds, 19,113 calls | `one_way_audio`: 4,359 found, 3 false, 1 missed | Silence suppression after early media. The miss, an unreachable port, was not diagnosed | Early media raises the threshold from 2 s to 10 s |
| 100 new seeds, 19,468 calls | 9,039 found, 1 false, none missed | The false one is `packet_loss` in a call with 1% random loss | |
| 40 new seeds, 7,466 calls | 3 unreachable ports missed | Network loss removed one of two or three ICMP errors | One error after the setup suffices if the receiver's RTCP has no report block. One call is still missed |
| | 1 false `one_way_audio` | The media moved, and the port's next call forwarded the stale sender to the old address. One range spanned both, and the caller was silent between them | The packet count must show audio after the move |
| 60 new seeds, 12,047 calls | 5,820 found, none false, none missed | | |
| 50 new seeds with 70% stale senders, 9,404 calls | 3,824 found, none false, 1 `no_audio` missed | Not diagnosed | |

The threshold for early media has a cost: a party that sends early media and nothing after the answer is not reported if the caller hangs
up within 10 s.
