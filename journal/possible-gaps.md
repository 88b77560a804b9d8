# Possible gaps

## Problem

A manifest read only the coverage of the nodes that its records named, with one exception: after some rejections it read that of all sniffers, and gave every node a
gap of a day if any was down. That was wrong in both directions.

- An earlier attempt, a fork, a retry after 486, 487 or 6xx or over 15 s later, and a hop behind a host name were lost silently.
- One failed sniffer, even an idle one, gave most rejected calls gaps on all nodes. The simulation could not run `b2buas_and_failures.json` with faults.

## Two executions with equal captures

The sniffer of gw1 is down. In one execution a caller gets 503 from gw1 and then calls gw2. In the other it sends the same bytes to gw2 as its first attempt.
Every node has the same records in both, so the only right answer is one that states the doubt. The same pair exists for a retry (gw1 gets it, or there is none), for
a host name (it resolves to gw1, or to an outside host) and for a short address move (a packet went to gw1, or the network lost it).

## Options

| Option | Result |
|---|---|
| Widen the rule for rejections to all calls | Not built. With one of 400 sniffers down no call is complete, and `gaps` no longer tells which calls lost packets |
| Compute the list when sealing | Not built. The sealer would read every sniffer's coverage for every call, and the list changes when a partitioned node returns |
| Read all coverage after the lookup | Not built. Coverage vouches only for records that are read after it: a node that returns between the two reads is in neither the dump nor the list |
| Request all coverage within the lookup's own rounds | Chosen. The keys are known from the membership, so a lookup has no additional round, but it reads a row per sniffer and day: 35 ms of CPU with 1,000 simulated sniffers of 10 entries each, against 0.3 ms with 2 |
| The same, and keep a summary of each such read | Chosen too: 1.8 ms. Coverage only grows, so a node that had captured a call's window need not be read again. A window that may still be published needs a summary of the last 2 s, so the first lookup of a day, or of the present, pays the 35 ms |

`sip_role` looked like a sufficient record of what a node can have had, but a gateway that has only rejected calls has none, and it does not tell a relay from an idle
node. `Coverage.traffic` does. It starts again with each process, so a lookup also reads 30 earlier days for the few nodes that have an outage and no SIP in the call's days.

At first a node without any call was not listed, so that an idle sniffer that stays down would not be in every manifest. That was wrong: an unused standby gateway has
the same record, and a retry after 503 to it was then a silent loss, where 0.4.0 gave a gap. Only a record of media without any SIP now excludes a node.

## Address moves

At first the sealer still read all coverage for a call whose node had an outage, or whose hop had more packets at its receiver than at its sender, and gave
`address_moved` gaps to every sniffer that was down. With 20 nodes down that is 20 gaps for a duplicated packet. These are now possible gaps, so `gaps` and the revision depend only on the
call's own nodes. Two alternatives were rejected by reading:

- A gap on the sender of such a hop needs no other coverage, but would appear while no sniffer is down, when no capture can be missing.
- A gap for the whole hour after a node releases any address would mark all its calls. Only media that stops on it in that time is a gap.

A review objected that a dump then says "No gaps" although its own records show a loss, so c2940a9 tried the first of them, for calls without another gap. It gave needless
`address_moved` gaps in 5 simulated runs, and was reverted: `difficult_calls.json` 128, `all_features.json` 12 and 121, and the plans 4002177 and 1012371. Of the four calls that
were printed, three had T.38 and one had unannounced early media. Why their two ends' counts differ was not traced. The revert made the plan 711309 a silent loss, so one half
came back: a node that saw none of the SIP that was sent to it gets a gap. All six runs pass with that.

The trace later showed the cause. A range that is divided afterwards has estimated counts, and one that was already published is published again in part: a T.38 stream of
492 packets had records of 491 and 12 at its receiver. So a record now says whether its count is exact, and only two exact counts, a stream that the sender lacks entirely, or a sequence number
that only the sender lacks give a gap. A sender with another gap, or whose stream also left another interface or node, gets none: drawn plan 29 showed the last. All six runs pass. A network that duplicates a packet
without a sequence number gives a needless gap.

The comparison of dialog messages between nodes is deleted, because the outage of any node that can carry SIP is listed without a trace.

## The remaining outages

A relay that is down can get its first SIP, and a node can fail in the 15 s before a lookup. The captures equal those without that part.

| Option | Verdict |
|---|---|
| List every outage as a possible gap | It deletes the rules on traffic, but any failed relay is then a possible gap of every call |
| List each node that has not yet published the window | Every fresh seal would list all nodes |
| `other_outages`, and the constant time `outages_final_at` | Chosen. The lookup already reads that coverage, and every outage near a call is now in one of three lists |

## Result

`failed_calls_before_proxy_outage.1.json` failed with needless gaps, and now has 72 exact calls of 72. `b2buas_and_failures.json` passes with faults: 10 seeds, 2,031 calls.
