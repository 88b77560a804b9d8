# audio-equal-ssrc-and-port

Found by the clients tester, a model. If both parties used one port number and SSRC, the callee overwrote the
caller's channel.

**Cause.** Packets were matched to hops, and to SRTP keys, without addresses.

**Fix.** They are matched by both endpoints and the SSRC. Only a stream that is no hop of its own is matched
by port, as the far end of a hop with NAT.

**Test.** `SeparatesPartiesWithEqualPortsAndSsrc` and `FindsAHopWhoseSourceANatHasChanged` in
`tests/unit/dump`.

**Cost.** None.
