# A call whose BYE the B2BUA's sniffer missed had findings for the time after it

**Found by** the history tester, a model, as a remainder of `proxy-outage-gives-findings-after-bye`. 14 of 20 healthy calls whose callers
outlasted them had `icmp_unreachable` or `one_way_audio`.

**Cause.** The talk time ended with the call, but without a BYE on the first leg the call ended with the stale sender. A first leg that
ended with a retransmitted BYE was not limited at all.

**Fix.** The talk time ends with the call in every case. It ends with the callee's leg if the first leg has no end, or if a signaling outage
covers that time. Without any BYE, it ends at the first signaling outage after the last SDP.

**Test.** `MissedByeTest` in `tests/unit/findings`.

**Cost.** A call without a captured BYE has no finding for a fault that starts after a signaling outage.
