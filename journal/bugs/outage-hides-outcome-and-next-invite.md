# One outage hides a call's outcome and the next INVITE with its Call-ID and From tag

**Found by** `MissedSignalingTest`. If no other node sees the callee's side, the two calls count as one, and `delete` erases both.

**No capture decides it.** The bracketed messages are missed, and `a` and `b` are To tags:

| Execution | Messages | Dumps |
|---|---|---|
| Two calls | INVITE, 180 `a`, [200 `a`, ACK, BYE, INVITE, 200 `b`], ACK `b`, BYE `b` | 2 |
| A fork | INVITE, 180 `a`, [200 `b`], ACK `b`, BYE `b` | 1 |

A relay does not help within 40 s: offer, answer, delete and offer are also a failover after early media. With a relay, a call whose first attempt
is missed can for the same reason be listed as two.

**Tried.** The calls are separated if a response shows the first CSeq with another branch, if a gateway saw the first answer, or if the relay had no command for 40 s.
Separating the rest would split each call whose fork or retry is in an outage, which is far more common than a reused Call-ID.

**Since [instances](../call-instances.md).** The two are separate, related calls with gaps, and a deletion erases one. `MissedSignalingTest` covers every outage, in place of the expected failure.
