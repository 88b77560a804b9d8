# A HEP sender is on time or in an outage

**Problem.** The tracker estimated each sender's delay and clock lead, and a timeout of 30 s stood in for copies that had not arrived. Calls on one port exchanged
media when a delay or a stall exceeded it, even with a right clock. Each fix to the estimate had produced the next bug.

**Decision.** `sip_input` judges each copy once. A copy within 0.2 s of its timestamp is on time, and any other gives its call a `late_copy` gap. Attribution sees
a sender's coverage: a watermark before which all copies have arrived, and the outages in which their times prove nothing. Only evidence advances the watermark.
`attribution/late_bindings` is the one rule for media in an outage, and `signaling/late_reuse` sheds calls with one Call-ID that have exchanged legs.

**Method.** 3,000 scenarios, with seeds that no fix was tuned on, of `test_split_random_hep.py`, in which two to four calls reuse ports within seconds. A quarter have a stall of 20 to 90 s, and half have
captured TLS records. "Wrong" counts a mixed dump, a packet outside its gaps, and a call that is split or not listed.

| Scenarios | Count | Wrong before | Wrong now | Packets kept before | Now |
|---|---|---|---|---|---|
| Unique Call-IDs, right clock | 1,076 | 287 | 0 | 89% | 87% |
| Unique Call-IDs, wrong clock | 1,303 | 162 | 2 | 81% | 74% |
| One Call-ID and From tag | 621 | 151 | 10 | 67% | 62% |

One of the remaining 12 has a foreign packet: a constant Call-ID, a clock that is 21 s fast and a stall of 48 s. Six list fewer shed calls than there were, and five split a call.

| Option | Result |
|---|---|
| Ignore the timestamp of a late copy, and take it for 30 s old | Built first, and rejected. 43 capture-file tests failed: calls with one Call-ID were shed for as long as the sender was late, and late calls lost most of their media. The timestamp now orders messages and proposes an owner, which media must confirm |
| Leave a delay that a fast clock hides to the TLS records | Eight seeds that had passed got foreign packets. Media before the copy of its INVITE or answer is now evidence of an outage too |
| Advance the watermark only with copies | The media of a quiet server waits for its next SIP message, which can be the BYE. So the absence of TLS records counts too, where all the sender's hops are captured |
| Start the gap at the earlier of the timestamp and 30 s before the capture | A fast clock plus a stall lost packets before the gap in about 25 of 1,500 scenarios. It now starts 30 s before the earlier of the two |
| Accept media that only starts with a late copy, after 30 s | 3 of 3,000 new scenarios gave it to a silent call, because the next call's copies stalled. It must now stop with the call too, which withholds 2 to 3% more |
| Give a gap only to the call whose outgoing leg shows a hidden delay | The sender's next calls got foreign media in 2 of 3,000. The sender is now late for 30 s. The threshold is 1 s, because a server can copy an INVITE after a route lookup |
| Treat an outage as a loss of the node's signaling | Rejected: one late sender would give gaps to the plain calls of its node |
| Judge every timestamp by itself | Recorded cases whose sender repeats one timestamp were exact before, and got gaps. A repeated timestamp keeps the verdict of its first copy |
| Match TLS records with copies in order | One omitted copy would make every later one look late. The latest record is matched first, so the one without a copy ages |
| Let a copy that matches a record end a hidden delay | Late copies matched the records of later messages of their size, on their own hop and on others. The sender now stays late for 30 s |
| Link an outgoing leg to a late parent only once no copy is outstanding | A slow clock then left every B2BUA call split. A Call-ID with one use decides after 30 s, and a second use sheds both calls |

A wrong guess: calls that were split by delays over 40 s seemed to be separated by the index. `callcap split` had written them 37 s after their end. It now waits 5 minutes if the input has HEP, or a leg that names an unknown parent.

## Coincidences

`tests/integration/sweep_random_hep.py` repeats that method. On the seeds 100000 to 111999, 8 scenarios had a foreign packet, and about 50 a loss outside the gaps, nearly all of HEP packets that a stall put after a gap's end.

| Cause | Change |
|---|---|
| A silent call took the next call's stream, because a fast clock hid the delay exactly | Without captured TLS records, a stream waits 30 s for rival copies. It is withheld if a rival could contain it and has no media at its own SDP |
| Media that fitted a call only if its clock was wrong was accepted after 30 s of a stall | It waits for the sender's watermark, or 4 minutes |
| A call whose BYE stalled took any later stream | Only the run that starts at its SDP counts |
| A B2BUA's leg started at the capture or timestamp of the previous call's copy | With a reused Call-ID, no leg is linked while an earlier one could be that parent's child |
| A link that a timer made 30 s late fell into the scope of the next call | It has the time of the parent's last copy |
| The gap of an unlinked part ended 37 s after it | On a node with a HEP sender, it lasts hours |

A stream that precedes its copies and has exactly the duration of the call is now attributed. The share of packets kept with a wrong clock rose from 75% to 79%, and that with a right clock stayed at 91%.
Accepting such a stream after 30 s of silence gave a foreign packet in 1 of 12,000 scenarios, so it has the longer wait too.

`start_delay` and `end_delay` stay. Without the first, 12 capture-file tests fail. Without the second, a call within the delay of a challenge is taken for its retry.

**What remains.**

- A silent call whose copies are late by as much as their clock is fast, if the next call's stream starts at the first one's answer copy and the sender then stalls. [hidden-hep-delay](bugs/hidden-hep-delay.md) has two executions with equal captures.
- A sender that repeats one timestamp and then stalls, on a hop whose records are not captured.
- Calls with one Call-ID behind a B2BUA are split, with gaps, by a stall of over 30 s. Calls that one burst of copies sheds can be listed as one.

**Cost.** Late calls have gaps and no audio findings. Media that precedes its copy is lost if a fast clock hides part of the delay, which the estimate of the lead sometimes
prevented. While a sender is late, streams that need all bindings are withheld on its node. Ended legs that a copy can claim stay for 5 minutes, not 40 s. The first 30 s of a stream from a sender without captured records are stored as withheld packets.
