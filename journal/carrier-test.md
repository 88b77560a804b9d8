# A judge with real software

## Problem

Release 0.3.0 was exact on every generated call, but not on calls recorded from Kamailio and rtpengine. The generator and the product
shared their author's beliefs about what a proxy and a relay do. We needed a test whose traffic comes from the real servers, whose truth
comes from neither callcap nor the generator, and which is large enough to show a fault in one of 10,000 calls.
[The manual](../docs/development/carrier-test.md) describes the result.

## Options

| Question | Options | Choice |
|---|---|---|
| Endpoints | SIPp needs a scenario file for each combination of features, and cannot move a port or continue a stream into the next call. A compiled sender was not needed: three Python processes carry 25 calls/s | Python user agents. One coroutine drives both parties, so either side can act |
| Truth of a media packet | A label in the payload would be lost in transcoding and SRTP. Addresses are the evidence under test | The endpoints log each packet's last 12 bytes, and its sequence number and timestamp |
| Size | One cluster for 20,000 calls needs about 6 GB for tcpdump's files and as much for the dumps | Independent rounds of 2,500 calls, which also vary the servers' options. Three at a time took 10.6 minutes and 33 CPU minutes for 20,000 calls, without the servers and the cluster |
| Time of the seal | `sealed_at` is callcap's own claim | The client also polls, and judges the first sealed revision as well as the last |

## What the real servers do

- Kamailio's `delete` has only the From tag of the BYE, which is the callee's tag if the callee hangs up.
- rtpengine forwards early media from a port that it discloses only in the answer, or only in the `delete` reply. After a failover it can use
  such a port for the whole call.
- Its transcoder gives a stream a new SSRC, but starts at the input's sequence number and timestamp. G.729 output is 80 samples later.
- If two forks answer, the BYE of the second deletes the session of the first. The call goes on, and its ports pass to other calls.
- After two keepalived failovers, a long call can lose its session in the same way.
- It latches onto any sender, also onto the previous call's, and then sends the new call's audio there.

The generator now has features for the first two points, and for continuing senders, sequence jumps, lost ACKs and audio that stops. Its default mix
is unchanged: without `network_loss`, whose RTCP now reports the loss, 200 concurrent calls of seed 7 gave the same file as in 0.3.0.

## Mistakes in the judge

Each of these first looked like a fault of the product.

- A TCP segment can end before a message's From header. Segments are now labelled from the reassembled stream.
- Kamailio's topology hiding can send a masked Call-ID to the caller, which then was not the first in the expected list.
- A continuing sender was recognized by its SSRC, which a transcoder changes, and only across two calls.
- `wrong_latch` counted as false when only early media had gone to another call's sender. tcpdump now confirms it.
- A silent party's RTCP receiver report gave its call the SSRC that it reported on.
- On a machine with a load of 60, endpoints stalled for seconds. Findings of such calls are no longer judged.

Two mistakes went the other way, and called a call healthy that had lost audio. A window of 40 ms around each received timestamp hid the loss of
every second packet after a transcoder. Another call's packets with the same constant timestamps hid it too.

With seed 28103, the judge reported 82 foreign packets. They were the call's own announcement, which began 2 ms after its `play media` command.
Its random first sequence number equalled that of another call's packet, so the judge took it for a transcoded copy. Just after that command, it now
ignores inputs that the relay forwards unchanged. The recording is `announcement-with-equal-sequence-number`.

## Runs

Every row has new seeds, except that 0.3.0's second row repeats seed 601. The mix grew during the first rows: redirects, RTCP BYE, STUN and
reordering from seed 301, and video from 701. The machine had 32 cores and a load of 20 to 60 from other work. Counts are calls.

| Build | Seeds | Calls | Exact | Wrong dump count or legs | Foreign packets | Silent loss | Observations in gaps | Late or early seal | False findings | Faults found |
|---|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 0.3.0 | 101 | 2,000 | 1,113 | 713 and 3 | 55 | 841 | 0.836% | 7 | 53 | 113 of 138 |
| 0.3.0 | 601 | 2,500 | 1,382 | 875 | 85 | 1,058 | 1.033% | 11 | 58 | 158 of 199 |
| 52c3c7d, one-tag deletes and moving addresses | 201 | 2,000 | 1,825 | 0 | 32 | 117 | 0.426% | 14 | 88 | 127 of 142 |
| 145daf0 | 301 | 2,000 | 1,816 | 3* | 33 | 115 | 0.319% | 12 | 68 | 114 of 135 |
| c0db003 | 401-408 | 20,000 | 18,094 | 4 | 388 | 1,200 | 0.424% | 107 | 691 | 1,329 of 1,481 |
| d2cc091, the new attribution | 501-502 | 5,000 | 4,841 | 0 | 12 | 11 | 0.475% | 25 | 53 | 370 of 379 |
| b07ded7 | 601-602 | 5,000 | 4,873 | 0 | 4 | 7 | 0.483% | 3 | 2 | 403 of 411 |
| 15e930a | 701-703 | 7,500 | 7,269 | 2* | 22* | 15* | 0.600% | 6 | 13 | 571 of 582 |
| e723dbe | 801-803 | 7,500 | 7,369 | 1 | 6* | 4 | 0.099% | 1 | 17 | 570 of 574 |
| e0f044c | 901-903 | 7,500 | 7,395 | 0 | 3 | 3 | 0.058% | 0 | 7 | 519 of 520 |
| 3d755c8 | 1001-1006 | 15,000 | 14,802 | 0 | 3 | 3 | 0.076% | 0 | 17* | 1,126 of 1,134 |
| 349b7a5 | 1101-1103 | 7,500 | 7,384 | 0 | 0 | 1 | 0.068% | 0 | not judged | not judged |
| bdc851e | 1201-1203 | 7,500 | 7,408 | 0 | 1 | 0 | 0.084% | 0 | 4 | 499 of 504 |
| 6f2f2c5 | 1301-1302 | 5,000 | 4,955 | 0 | 1 | 0 | 0.042% | 0 | 4 | 382 of 383 |
| 653ac08 | 1401-1406 | 15,000 | 14,839 | 0 | 0 | 1 | 0.040% | 0 | 3 | 694 of 702 |
| b37f965 | 1501-1508 | 20,000 | 19,807 | 0 | 0 | 1 | 0.040% | 1 | 10 | 1,484 of 1,490 |
| bf94c7d | 2001-2006 | 15,000 | 14,872 | 0 | 0 | 1 | 0.037% | 0 | 2 | 1,100 of 1,103 |
| 1491777 | 2101-2106 | 15,000 | 14,885 | 0 | 1 | 0 | 0.020% | 1 | 1 | 1,113 of 1,118 |
| ee56552 | 2201-2206 | 15,000 | 14,901 | 0 | 2 | 2 | 0.039% | 0 | 1 | 1,118 of 1,121 |
| ff65dac | 2301-2306 | 15,000 | 14,905 | 0 | 2 | 2 | 0.026% | 0 | 3 | 1,155 of 1,156 |
| 2797885 | 2401-2406 | 15,000 | 14,896 | 0 | 1 | 1 | 0.037% | 0 | 0 | 1,126 of 1,128 |
| 82d9782 | 2501-2508 | 20,000 | 19,844 | 0 | 2 | 3 | 0.018% | 4 | 1 | 1,447 of 1,448 |
| f775d81 | 2601-2608 | 20,000 | 19,836 | 0 | 1 | 1 | 0.022% | 1 | 0 | 1,495 of 1,495 |
| de654b0 | 3001-3016 | 40,000 | 39,702 | 0 | 3 | 1 | 0.011% | 1 | 0 | 2,977 of 2,979 |
| f52681d | 3101-3116 | 40,000 | 39,705 | 0 | 2 | 2 | 0.017% | 0 | 1 | 2,869 of 2,870 |
| 3a00648 | 3201-3216 | 40,000 | 39,705 | 0 | 0 | 1 | 0.020% | 0 | 0 | 3,046 of 3,047 |
| 9b7ebf3 | 3301-3316 | 40,000 | 39,686 | 0 | 3 | 3 | 0.019% | 0 | 0 | 2,822 of 2,824 |
| 6c9a030 | 3401-3416 | 40,000 | 39,668 | 0 | 0 | 1 | 0.023% | 0 | 1 | 2,793 of 2,794 |
| 0a53d9d | 3501-3516 | 40,000 | 39,670 | 0 | 2 | 2 | 0.026% | 0 | 1 | 2,903 of 2,907 |
| 88d9410 | 28101-28104 | 10,000 | 9,919 | 0 | 1* | 0 | 0.009% | 0 | 0 | 770 of 770 |

A count with * includes mistakes of the judge. With seeds 1101 to 1103, an editing error kept the endpoints from logging their audio.
With seeds 1401 to 1403, the endpoints lacked CPU, so the findings of about two thirds of those calls were not judged.

The run on b37f965 first reported 11 foreign packets, which came from the mistake with receiver reports. Its row has the corrected counts.
The runs on 1491777, ee56552, 3a00648 and 9b7ebf3 used those commits before a rebase. With seeds 2001 to 2608, the load was up to 140. The 4 late seals on 82d9782 are calls
that were sealed after 42 to 44 s, but whose download got a 503 while the machine stalled the index nodes for 3 s.

From seed 3001 on, each round had its own 4-core VM, and a run took 4 minutes. In 1 to 6% of a run's calls, an endpoint lacked CPU, so their
findings were not judged. Round 3216 alone exceeds the limit of observations without a call, with 428, which were not examined.

**The last run does not pass.** 12 of its 16 rounds do. See [below](#not-solved) for its failures.

The 400 calls of `make test` passed 3 of 8 runs on e2ec0dc, 22 of 30 from 3738fb9 to bba7316, 15 of 17 on b37f965 and e6fe47b, and 49 of 56 from 1c7b377 to ee56552.
From ff65dac to 82d9782 they passed 49 of 51, including all 17 on 2 cores. The two failures were 503s in the same stall.
At this size, a single missed fault or long withheld stream exceeds a limit that 20,000 calls meet.

## Causes with seeds 2001 to 2608

Rejudging kept recordings with `split` takes 20 s per round, so each rule was tried on several thousand calls. The largest gaps came first.
On seeds 2001 to 2006, the rules below reduced the observations in gaps to 0.005%. That figure is of the seeds that suggested the rules: new seeds stayed at 0.018 to 0.039%.

| Withheld stream | Observations in one call | Evidence that decides it |
|---|--:|---|
| A transcoded stream that a new binding split | 5,100 | It keeps its input while that runs |
| A NATed stream that starts just before a failover | 1,688 | The backdated release of the address hides no packet, and the new owner repeats its request. |
| Two calls behind one NAT on one relay port | 1,383 | It stops with one call's BYE |
| Early media beside an offer that got no response | 962 | That offer times out |
| A sender that starts just after the BYE | 792 | It starts with the SDP, or has both addresses |
| Early media of a losing fork | 540 | It starts within 1 s of the offer |
| A stale sender that a relay latches onto | 222 | Relay control explains the reverse stream |

Nearly all foreign packets and silent losses had one form: a rule eliminated the true owner on a fact that is only usually true.

| Assumption | Counterexample |
|---|---|
| A second stream to a call's peer is not the call's | An announcement from an undisclosed port. Eliminated holders now get a gap while the unknown call remains |
| A sender does not move to a call that has ended | The call lasted 10 ms |
| A stream that stops before the answer is a stale sender's | It moved to the call's next relay port |
| A call without media on a port has abandoned it | One-way audio to a private address that another caller offers |
| A call whose dialog is open sends from its relay port | The relay had deleted its session |
| Any concurrent stream from the call's NAT is its own | It was the port's next call |
| An address without an owner is outside the cluster | A floating address between its release and its next registration |
| Equal RTP numbering identifies a transcoder's input | Fixed numbering, and a relay that forwarded 0.2 s late |

## Causes from seed 3001 on

Each attribution fix adds a candidate or removes a proof, so its cost is gaps. The share in gaps rose from 0.011 to 0.026%, on different
seeds. The cost of each rule alone was not measured. The tests are in `port_reuse_test.cpp` unless the table names another file.

| Seed and call | Cause | Rule |
|---|---|---|
| 3010/418 | A call without a BYE got a losing fork of its port's next call, which had the same pair of addresses | A call whose media has stopped is not known to hold a port that another call has obtained since |
| 3009/892, 3009/2298, 3108/890 | A relay rewrote a stale sender's RTCP: a second report, one from an undisclosed port, and one from a replaced port | A relay's report is withheld while another call's media enters or leaves the session |
| 3112/1782, 3306/932 | A sender changed its SSRC after the relay had given its port to the next call | The previous stream on the 5-tuple keeps its call a candidate |
| 3305/1119 | A transcoder's foreign input arrived on a port in no SDP | The port that sends the opposite direction is an input port |
| 3311/2106 | A withheld transcoder output followed a re-INVITE, which looked like a party's move | A relay's withheld output cannot be taken over at a change of address |
| 3305/1471 | Fixed numbering matched another call's input before the answer | The coincidence rule applies to offers too. `split` does not show this failure, so the fix is unconfirmed. The rule has a test |
| 3308/358, 3407/1862 | Another call with the same destination hid the RTP beside a report from an undisclosed port | Only a holder of the source port does that |
| 3104/1694, 3205/1814 | After a redirect, one stream alternated between two references with one LegId. Its fragment had two tracks with one key, which the manifest omitted as copies of each other | One track per key (`slicing/conservation_test.cpp`). The cause was inferred from the missing packets, because `split` does not show it. The conservation check missed it, because the packets were stored |
| 3114/2246, 3410/1204 | A NAT changed both addresses of a hop, and its halves were paired wrongly or not at all, which gave `media_lost_between_nodes` | Equal packet counts rank first, and a path may return to a node (`findings_test.cpp`) |

## Not solved

Each run of 40,000 new calls has shown one to five incidents of foreign packets or silent loss, 16 in 240,000 calls, and that rate has not clearly fallen.
The test's small port ranges, short calls and continuing senders provoke such coincidences, and further ones must be expected.
The four failures of the last run are fixed. Each has a recording in `tests/carrier/recordings`, and a file of the same name in `bugs/`.

A call without a BYE is sealed late if a withheld stream of its port's next call runs just as its media timeout expires. Call 3010/418 was sealed
after 73 s. It no longer gets that stream, but its gap still postpones its end.

A stale sender stays withheld if it fits the port's next call too and that call's party is silent. Its gap can then hide that call's fault.
A stale sender that follows a floating address to the new owner is in an `address_moved` gap.

## 100,000 calls on one machine

A round takes 3.5 minutes and 4.1 CPU minutes. The machine had a load of 60 to 300 from other work.

| Build | Seeds | Calls | Foreign packets | Silent loss | Other | Observations in gaps, and with those of two calls |
|---|---|--:|---|---|---|---|
| 278dc57 | 61001-61040 | 100,000 | [1 call](bugs/relay-rewrites-stale-report.md) | The other call of that packet, and 7 [handovers](relaxed-checks.md#a-handover-in-the-other-calls-gap) | 1 call with two dumps, 1 seal after 65 s, 7 calls with false findings | 0.026%, 0.045% |
| 202b5b5 | 62001-62010 | 25,000 | 0 | [1 call](bugs/stale-sender-beside-next-call.md) | 5 calls with false findings | 0.036%, 0.057% |
