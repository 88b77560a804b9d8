# Late evidence

## Problem

A partition loses no packet, yet calls kept `ambiguous` and `late_binding` gaps after it healed, and some lost packets
without a gap. Tracing every verdict in the simulation showed the causes below. Their gains were measured only together.

| Cause | Change |
|---|---|
| The expiry of any neighboring stream barred all later local attribution | Only the loss of an origin, or of a stream that could overrule the rule that applies, bars it |
| A copy became final after a minute while its origin or the upstream verdict was still open | It stays provisional with them |
| In a backlog, a binding's start arrives before its end, so it seemed to cover the port's later calls | The comparison with discarded packets waits 1.8 s |
| Discards were one time range per port | Up to 8 per port, each with its sender and the call that was already known |
| A link that arrived after the BYE did not reach the ended bindings | The binding table has an index by leg |
| With identical RTP, an old stream competed as predecessor, origin or subject of an ICMP error | The adjacent stream and the quoted sequence number take precedence |

| Measurement | Before | After |
|---|---|---|
| Live, 400 concurrent calls, a relay cut off for 30 s: calls with a lasting gap | 505 of 950, in a shorter run | 0 of 1,722 |
| `difficult_calls.json`, one lossless fault on a sniffer: runs with a `late_binding` gap | 11 of 55 | 1 of 60 |
| `callcap split` on 240 random mixes: runs that fail, nearly all by more than 0.1% in gaps | 23 | 2 of the worst 26 again |

## Wrong guesses

- That the relay's verdict arrives before the gateway cuts the slice. An ambiguous range stayed pending for 6 s, so a
  gateway gave 150 packets of a stranger to the call whose stream they continued. Such a verdict is now sent after 1 s.
- That an upstream verdict can expire after 20 s. A withheld range was then attributed by continuity.
- That an expired stream of the same call cannot overrule a verdict. Without it, a stranger became the `only_stream`.
- That an open binding shows that an equal stream is a coincidence. Its sender may be silent, and the copy stale media.
- That a restarted relay can answer a request before its first verdict. The gateway read that as "not captured here".
- That a call which seemed to absorb a later one had a false link. The simulation's checker had taken the manifest of
  the next call with that Call-ID while the first call's proxy was cut off.

## Stale media behind a silent relay

Only the relay knows to which gateway it forwards a sender that outlasts its call. The gateways could publish which
relays' streams they withheld, but a sealer would have to wait for every node's coverage. That was not built. The
manifest lists every sniffer for the part of the relay's outage that follows the end of the call.

## Equal Call-ID and From tag

The index separates such calls by time, and one fragment held both when they shared a slice. A generation in the leg's
identifier would need agreement between nodes. Each reference instead carries a time during its call. A node separates
fragments whenever two references could be to different calls, which is harmless if they are not.

## Media that pauses before its SDP

A live run with one RTP packet per stream and second lost one packet in 5,000 calls without a gap. With half of all calls
sending media before their SDP and 80% reusing ports at once, `callcap split` on 17,814 such calls gave 186 silent losses and 100
foreign packets. A binding applied to earlier media only if the stream had a packet within 200 ms of it, so a stream that paused
was either discarded or given to the port's previous call on the strength of the relay's host address. Every other test sent 50
packets per second and could not show it.

Such a stream now belongs to the later binding if both addresses match and no ended binding has both, and is otherwise ambiguous.
That input and two new seeds then gave no violation, with 0.003 to 0.004% of observations in gaps.
