# Attribution by elimination

## Problem

Release 0.3.0 gave a range to the call that the first of ten rules named, at an age of 1 s. Each rule had to test for
missing evidence by itself. On 2,000 calls through Kamailio and rtpengine with small port ranges, 55 dumps had foreign packets, and
twelve earlier fixes of single causes had not lowered the rate.

## Options

| Option | Result |
|---|---|
| More rules | Not built. The default of an omitted test stays "attribute" |
| A score per candidate, with an interval for unknown facts | Not built. One total order cannot express that a continuing sender beats a matching host, ties with a matching pair and loses to an only stream |
| Facts with an unknown value, and rules that compare two candidates | Chosen |

Every rule is true only for known values, so removing a fact can only add candidates. That gives the required property only if
some candidate always survives, which needs the eliminations to have no cycle. The test enumerates all 149 million inputs with
up to two candidates, and sorts the 3,528 kinds of candidate topologically, which extends the result to any number.

The property covers the decision, not the truth of the facts. All faults below were in the facts.

## Steps

`callcap split` on one recording of 2,000 calls and 2.24 million observations:

| Step | Foreign packets | Silently lost | In gaps |
|---|---|---|---|
| Elimination, and bindings for unanswered offers | 428 | 125 | 8,733 |
| A transcoded stream has its input's numbering; a gateway that calls itself is no relay | 125 | 125 | 560 |
| A relay's release of a port overrides SIP; offers do not eliminate each other | 0 | 0 | 323 |
| A node that takes over an address has not seen its streams start | 0 | 0 | 496 |

Nine more recordings each showed up to three further causes, nearly all within seconds of a relay failover. The new owner of the
address cannot tell a running call's sender behind a NAT from a stale one. Waiting for the call's end left gaps, so it now asks the
previous owner for its verdict. That took three runs of 400 calls from 396, 265 and 467 observations in gaps to 148, 10 and 257.

## Wrong guesses

- That a list of relations can say which streams are evidence for a range. Three times, an unlisted stream or binding expired
  and the withheld range then got an owner. An evaluation now reads streams through an index that records them.
- That equal sequence numbers and timestamps identify a transcoder's input. Searched among all streams at evaluation time, with
  the tolerance that this needs, one of about 7,000 calls matched by chance. Treated as a copy, every sender with a common
  clock became a copy of every other. The recorder now compares with the last 1,024 packets, and only a relay uses the result.
- That withholding all rewritten output beside a stale sender is cheap. It withheld 0.15% if every call has a stale sender,
  and 0.02% once output that follows each packet of one input counts as that input's.
- That an offered address identifies a call. Phones behind different NATs offer the same one.
- That a node whose senders are not known to be silent has all bindings. One that replays a backlog has none of them yet.

## Facts that claimed too much

A sweep of 20,000 simulation seeds had 11 with foreign packets. `decide_owner` was right in each. Its input stated as known
something that was only the absence of a report. The seeds from 500000 to 513000 are of plans with all calls and 1 to 3 sniffer faults
in 70 s, and more port reuse and continuing senders. After the first fixes, 6 of 2,485 such plans still had foreign packets.
After all of them, none of about 2,500 new ones had foreign packets or a silent loss.

| Seeds | The fact | What it needs now |
|---|---|---|
| 108107, 115481, 118846 | No packet indicates another call, although the sender changed its destination | A binding of the sender's call for the new address. The sender learned it from signaling, so without one, signaling is missing |
| 110513 | An offer was never answered | Coverage of the offer and of the call's start. A proxy that missed the INVITE takes the answer for an offer |
| 106681 | A gateway's binding is open, because no proxy is silent | A watermark from the gateway. It was without power, and the proxy had been down too long to count as silent |
| A unit test | No binding is missing, because an idle proxy has reported none | A watermark from that proxy |
| 113672 | The call's other stream is running | A verdict for that stream's packets after the outage. The two directions had confirmed each other |
| 113607 | The stream's start was observed | A start after that of the capture. The engine's time begins up to 5 s earlier |
| 107141 | RTCP accompanies the running RTP with its SSRC | No stopped RTP of another call on the report's own ports |
| 500651, a unit test | The sending node's verdict covers packets that it missed | An owner that already existed, and the same owner on both sides of the outage |
| 511165 | The sender is not at a host of the call | The host, which rtpproxy's control does not name |
| 510032 | The call goes on, because its media does | No report of its end, and no later call on the port. The media was a stale sender's |
| 511161, 511778 | The call holds the port at the start of the range | A range that ends with the binding |
| 511963, 511015, 1014537 | An RTCP report has the owner of the previous one | That owner still holds the port |
| 112652 (silent loss) | The stream is older than every holder of the port | A known holder |

For the first row, withholding every continued sender without an address match had been tried, and gave gaps in a labelled
recording. Testing for a changed destination gives none there. For 106681, periodic watermarks from gateways would cost a message
per gateway, relay and second, and one dead gateway would withhold media on every relay. A request is sent only for a range that has no owner.

## Equal captures

In each pair, every node captures the same bytes at the same times, so no function of the captures is right in both. Withholding
would be right in both, but the first of each pair is ordinary traffic, far beyond 0.1% of it.

| Ordinary | Rare |
|---|---|
| An outside relay sends B's caller's audio on B's addresses | B's caller is silent, and the relay forwards A's stale sender, whose SSRC no node has seen or the relay rewrites |
| B has two audio streams for its whole length, as from a conference server | One is A's sender, which never stops |
| A has an outside media peer and ends while a gateway that it never used is down or cut off | That peer is a relay, and forwards A's stale sender to this gateway. A gap would be in every call of the cluster that ends during any node's fault. Without a fault, the gateway reports the second stream and A gets a gap |
| A relay with a dead sniffer continues B's stream | It substitutes A's audio, encrypted, under B's SSRC and numbering |
| A goes on while its proxy's sniffer is down, and its callee falls silent | A ends and B starts in that outage, on the same ports. The caller keeps its numbering, and the callee sends nothing |
| One phone keeps its SSRC from A into B, and stops at B's BYE | B's phone is silent, and A's stale sender behind the same NAT stops within 0.2 s of B's BYE, or outlasts a B of over 10 s |

## Cost

`engine_benchmark` with 10,000 calls, run beside 0.3.0, took 4.6% more samples in all, with the other changes of the time. About a
quarter of that is attribution: larger streams, and an index of bindings by peer. 300 calls/s on one media port took 8 CPU-seconds
instead of 51, and shed no call instead of 9,087, because lookups on a shared address go by the other address, the SSRC or the call.
