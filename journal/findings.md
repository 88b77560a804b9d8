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

## Real traffic

**Problem.** The rules above scored 100% on generated calls. On 2,000 calls through Kamailio and rtpengine, release 0.3.0 had false
findings in 53 and missed 25 of 138 injected faults. A range and a loss counter cannot tell an outage from a pause or a renumbering.

| Option | Result |
|---|---|
| Decide in the recorder whether a jump is loss | Rejected: a relay does not know the answer time, the holds or the other nodes' streams |
| Read the packets at sealing | Rejected for its cost, as before |
| Record the 16 longest interruptions, the payload types and RTCP's progress, and decide in the manifest | Chosen. A regular packet costs one more comparison |

Each step was judged on recordings of `tests/carrier`, after the attribution was rebuilt:

| Run | Calls with a false finding | Missed faults | Causes |
|---|--:|--:|---|
| Seed 301, 2,000 calls | 31 | 6 of 135 | 12 relay failovers, where one of the two relays counted as the hop's only end; 14 latches before the answer |
| The same after those fixes | 3 | 3 | Two answered forks; withheld RTCP taken for possible audio |
| Seeds 601 and 602, 5,000 calls | 2 | 8 of 411 | A callee behind NAT whose stream preceded its SDP; audio so sparse that its talkspurts summed to under 2 s |

What failed on the way:

- Trusting the receiver's RTCP halved the recall of `packet_loss` on generated calls, because the generator's reports always said zero.
  Real devices do that too, so RTCP now refutes only loss that no second node sees, and the generator reports its loss.
- "RTP and RTCP both stop" was false for 3 of about 930 findings, in silences too short for a report to be due.
- Refusing to join two halves of a hop if that closes a loop broke calls with both parties on one gateway. It now applies only if both addresses differ.
- The refactoring dropped the jitter from the records, and no test noticed, because all of them only asserted that jitter is low.

The threshold of 10 s for a talkspurt is an assumption, not a measurement.

## Positive evidence

**Problem.** 20,000 calls had 10 false findings and missed 6 of 1,490 faults. Most had silence suppression, a fork or a relay failover. Each
rule took a stream's active time as proof of packets, and any stream as part of the conversation.

One wrong call in 1,250 is too rare to iterate on. We used a denser mix (50% silence suppression, 65% forks, 28% faults, 22% transcoding), and saved
manifests, on which the rules run again in seconds. The first round of that mix had 3 false findings and 8 misses.

| Option | Result |
|---|---|
| List every pause of 0.2 s in the stream records | Not built: an estimated 1 KB per direction with silence suppression, on 2.9 KB of index per call |
| Count only the packets that provably lie in an outage | Chosen for outages under 2 s. A sender that runs on for 8 s would make the bound zero for longer ones |
| One function that turns all outages into faults | Chosen. It also joins an outage across SSRCs |
| Recognize a losing fork by the audio that it does not get | Fails while the caller is silent. The SIP attempts now decide first |

| Rules | New calls | Calls with a false finding | Missed faults |
|---|---|--:|--:|
| c57e896 and small changes | 3 dense rounds, seeds 5205 to 5207 | 4 | 3 |
| f6a76b6 | 3 dense rounds, seeds 5212 to 5214 | 2 of 4,350 | 3 of 1,790 |
| f6a76b6 | 2 default rounds, seeds 2301 and 2302 | 0 of 4,266 | 1 of 367 |
| 8468f43 | 1 dense round, seed 5215 | 0 of 1,446 | 0 of 533 |

Most new dense rounds showed a new cause, so more will exist. All false findings above are fixed.
Seven faults remain missed by `split` in the first 35 rounds:

| Count | Cause |
|--:|---|
| 3 | Both parties are silent, and a withheld stream on their ports could be theirs |
| 2 | One lost packet, or two that leave no hole in a sequence |
| 1 | The judge expected a fault although the party had no audio to send |
| 1 | A wrong latch took the audio before the injected fault. The judge now [accepts that](relaxed-checks.md) |

The live cluster missed three more under gaps that `split` does not have.

What failed on the way:

- Joining every receiving half of a hop to the first sender that fits gave three new false findings. It has to be the best fit.
- "The node forwards the opposite direction" made a gateway a relay when a stale stream arrived at it. Input and output must overlap for most of their time.
- "Any node without a gap proves silence" blamed the caller for a stream that the relay had withheld. Only the node next to the party counts.
- "Two answers from one proxy" also matched a spiral.
