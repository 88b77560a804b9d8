# Scope of a failure

## Problem

With one of 48 nodes down at a time, 17% of the calls that never passed it had a gap, withheld packets or a later seal in release 0.4.0. In a fleet of 1,000,
some node is always down. Most of that was the gap of every failed call, which [possible gaps](possible-gaps.md) ended. What remained was attribution: a node could
exclude an unknown call only with a watermark from every sniffer of its site that was not known to carry only media.

## What remained, and why

Traces of a simulated fleet with 20 sniffers and one proxy down showed two causes. The first guess, that the NAT calls were waiting for the dead proxy, was wrong.

| Cause | Untouched calls affected | Change |
|---|---|---|
| A call of the dead proxy is ambiguous. The relay sends its first packet to the private address in its SDP, and every call with that private address gets a gap | 3 of 934 | A call is no fallback candidate for a copy if it is no candidate for the original, shares only the destination, and has its own stream there |
| A gateway sends early media from a port in no SDP, and waits for every proxy, although it reads all its SIP itself | 14 of 934, with 10% of such calls | `FailureScope` |

## Options for the scope

| Option | Result |
|---|---|
| Wait only for the proxies that have sent this node a binding | Rejected by reading. Proxies use all relays, so it gains nothing in steady state, and seed 706889 was a foreign packet from a proxy's first binding |
| Decide for each port: one whose control this node saw needs no proxy | Rejected by reading. The port's next call can come from a proxy with invisible control |
| Register roles in etcd | Not built. Peer updates already state them, and they are in the checkpoint. It would help only a node that lost its state while another was down, for 10 minutes |
| Never wait for a node that has had no call | A standby proxy whose sniffer is down would then be ignored for its whole outage |
| The same, until a stream has no call; and no waiting on a node that has read all its signaling | Chosen |

A node's history counts from its 32nd stream, because in a new or quiet cluster a proxy without calls is only one whose turn has not come.

## Two executions with equal captures

An idle gateway is down, and a relay receives four packets from a call's party half a second after its BYE. Or a standby proxy is down, and those packets are all the
media of its first call, from the same party to the same port. The node chooses the first, as it already did for a silent node that had carried only media. Any stream of such a
proxy that stays unexplained for 3 s makes the relay wait again.

## Result

In the simulation, with 20 sniffers and about 1,300 calls per run:

| Fault and traffic | Untouched calls affected, before | After |
|---|--:|--:|
| Proxy down | 3 of 934 | 0 |
| Proxy down, 10% unannounced early media | 17 of 934 | 0 |
| Idle gateway down, all features | Not measured; 4.4% live in 0.4.0 | 0 of 907 |
| Proxy down, all features | Not measured | 17 of 741 |

With failed calls added to the second row's mix, three more of 1,012 were affected. Two had causes that are now removed: a short stream after a call's end counted as unexplained, and an
unexplained stream from a NAT gave a gap to every unanswered offer from that NAT, although a silent proxy explained it. The third is the previous call on the port of a call
that the outage made ambiguous.

Live, with 48 nodes on a machine with a load average of 130 to 160, a dead proxy affected 0.155% (7 calls with withheld packets), a rotation 0.130% (5 seals after 51 s, and 1 call
with withheld packets) and a rolling restart, a dead relay, a dead idle gateway and a slow link none. A sequence of three reboots affected 0.59%, of which 23 of 25 were such seals. No run had a foreign packet or silent loss. These calls were not traced.

The table's last row misses the limit of 0.1%. In that mix 80% of the calls take a port that has just been released, and a quarter have no visible relay control, so the dead
proxy's calls do follow others on their ports. Those 17 calls were not traced.

## History is no evidence of a free port

The choice between the two executions above was a foreign packet in the second. The same guess gave a call without a BYE the media of a standby proxy's first call.
Now the scope applies only to a stream to the peer address of a call in progress, which is the one case that needed it. Where the call can have released its port, the node waits as 0.4.0 did.

A new sender after the call's end has no other evidence than that no call followed. Such streams were 0 of 1,452 generated calls with the mix above, 0 of 72 with all features, and 11 in
2,500 carrier-test calls, whose talk times go down to 10 ms.

| Option for that stream | Result |
|---|---|
| Wait as 0.4.0 did | Still foreign for a gateway that has only carried media, and on a gateway for a proxy in another site |
| Always withhold it | Sound, but a gap in up to 0.4% of the carrier test's calls, also where every node can answer |
| Ask every sniffer | Sound, but a broadcast for each such call, and useless where some node is always down |
| Ask every sniffer in one site of up to 64, and otherwise withhold it | Chosen. It replaces the rule for proxies in other sites |

A dead relay can now give a gap to a call that never passed it, if that call has such a stream. Two tests expected the complete dump there, and now expect the gap.

## Calls that share a private address

With one proxy down, seeds 1 to 6 of the simulation's scenario (with `clock_spread_ms` 80) affected 9 of 5,739 untouched calls, 0.157%, as live. In 7, a relay sent a withheld packet of the dead proxy's call to the private address in its SDP,
and a call with that address and no stream yet got the gap too. Such a call is now no candidate if a candidate for the input holds both addresses. That leaves 2 on those seeds, and 1 of 5,891 on seeds 7 to 12: 0.026% in all.
The two that were traced are the previous call on a port of the dead proxy's call. The live run was not repeated, and its late seals are still not traced.
