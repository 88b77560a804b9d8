# During a B2BUA's outage, calls had findings for the time after their end

**Found by** the history tester, a model. 19 of 227 healthy calls whose senders outlasted them had `one_way_audio` or
`icmp_unreachable`.

**Cause.** The first leg had no end, so its talk time lasted until the last RTP packet.

**Fix.** It lasts at most until the call's end.

**Test.** `TalkTimeOfALegWithoutAnEndEndsWithTheCall` in `tests/unit/findings`.

**Cost.** None.
