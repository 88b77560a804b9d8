# Exceptions to the promises

The audit and the live faults left three violations open. None can be removed without breaking another promise.

## A leg that only a partitioned node saw is sealed late

`sealed` promises that the dump survives the loss of any machine. While the node reaches no other, its disk has the only copy.
To the rest of the cluster, a run with this call and a run without it are equal, so no answer but `not_found` with the outage is
right in both. A partition of over 60 s must therefore delay the seal. A design controls only the time after the partition,
which was 2 s in the audit. A call that reaches any other node is sealed on time, with gaps.

## A rejected attempt is sealed while its call continues

With the B2BUA's sniffer down, a gateway sees an INVITE and rejects it, and another gateway answers an INVITE with another
Call-ID. That is either a failover, where the first leg should wait for the second, or two calls, where the first must be
sealed within 60 s and must not get the second's packets.

| Option | Why it was not built |
|---|---|
| The gateway links by `X-CID` or a Call-ID suffix | Only the B2BUA's node can tell that the value names an INVITE in progress. A proxy forwards an outside peer's constant header, and a redial has equal numbers too, so this merges calls |
| Delay the seal while a leg with equal numbers continues | A call that was really rejected is then sealed late by the length of its redial |
| The relay links by the offer's address, as it does by an answer's pair of addresses | It needs visible relay control, which the audit's traffic does not have. One port is also weaker evidence than a pair: a rejection frees it for another call sooner than the gateway's binding reaches the relay |

The present answer loses nothing: the attempt has really ended, and its gaps cover the rest of the call on every node.

## A flood of unrelated UDP gives gaps on a saturated machine

Media that precedes its filter shares the unmatched ring with all other UDP. The hook cannot separate them: RTP can precede its
SDP, a flood can look like RTP, and T.38 looks like nothing. A stalled sniffer installs no filters, and it must not take CPU from
the voice services. Any finite ring therefore overflows for some product of flood rate and stall. A reserve for RTP would save
packets from floods of other UDP, but leave every gap, because a dropped datagram could have been the call's.

The exception is narrower than the manual said. It affects only ports that get their call during the overflow, and the ring size
sets the bound. A relay with 200 calls and 200,000 unrelated packets/s was paused twice for 3 s. The generator fell up to 8 s behind
in 30 s, so the real rate was lower.

| `--unmatched-ring-size` | Dropped packets | Exact calls of 573 | Observations in gaps, of 1,646,053 | Shed calls |
|---|---|---|---|---|
| 64 MiB, the default | 689,506 | 462 | 6,167 | 0 |
| 256 MiB | 0 | 573 | 0 | 0 |

The default stays, because the ring is locked memory on every sniffer, and only an exposed relay needs more.
