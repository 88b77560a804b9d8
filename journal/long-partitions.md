# Media that awaits a node for hours

## The problem

After a partition of 160 s, three calls with early media lacked the audio that their relay sent to the caller. The history checker
accepts any gap that a partition can explain, so no simulation had reported it. Comparing `exact_call_count` with that of the same
seed without the fault showed a whole family: of 1,309 calls in 40 plans with one site cut off for 40 to 1,500 s, **161 lost packets for good**.

## Causes, and what each fix gained

| Cause | Fix |
|---|---|
| A relay that had never heard from a proxy of another site took its media for unrelated RTP, and discarded it after a minute | A node that reaches no sniffer of some site counts as isolated, and stores such media as withheld |
| Stored tracks without a candidate, the streams that were evidence for them, and the wait for an idle proxy each ended after 5 minutes | One limit of 4 hours, `kMaxPartitionDuration`, and bounds on the counts |
| A forwarded copy waited for its origin only if the origin's range began earlier. A split gives both the same start. This was the reported case | A range inherits the time at which any of its evidence last awaited the sending node |
| T.38, ICMP errors and single RTP packets look like unrelated traffic | While the node is isolated, they count as media on a port of RTP |
| A proxy queued one watermark per second for each unreachable node, so 200 of them would fill its 32 MiB in about half an hour (calculated) | An unsent update without items merges into the next |

The first two together left 2 of the 161 calls. The third does not occur in generated traffic, and has a unit test.

## Rejected

- **Keep all unexplained RTP for hours.** It needs no detection, but stores the RTP of other applications for 30 days, and random UDP would use up the
  memory that real calls need.
- **Expect watermarks from the proxies of all sites.** Every node that is down would then withhold media everywhere.
- **Keep every undecided range of a node provisional while one awaits a silent node.** In a fleet, some node is always silent. The gaps of
  eliminated candidates are withdrawn only with the final verdict, so untouched calls would keep them.

## What remains

- One proxy is cut off while its site is reachable, and it has never sent a binding to the media node in another site. That node cannot
  know that it should wait. 3 of 30 plans with one node cut off lost packets of 4 calls so, all with the partition at the cluster's start.
- A stale sender whose input the relay could not attribute in time stays withheld: 1 call of the 1,309.
