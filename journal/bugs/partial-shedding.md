# Overload can give an admitted call a gap (open)

**Found by** the live fault tests. [flood-damages-admitted-calls](flood-damages-admitted-calls.md) fixed the case of established calls, and
[overload-and-checkpoints](../overload-and-checkpoints.md) that of overflowing rings. Two remain.

**A transfer's leg.** An overloaded relay that cannot reach the proxy gets an offer with a new Call-ID. Its packets are the same whether that
is a new call or the transfer of an admitted one, because only the proxy sees `Replaces`. If it admitted all such legs, it would shed
nothing during the partition, and every admitted call would lose packets. The expected failure is
`ControlTest.OverloadedRelayAdmitsTheLegOfATransferWhileTheProxysUpdatesAreDelayed`.

**A flood.** Media that precedes its filter looks like unrelated UDP. A flood that filled the memory left it no share, and any dropped packet gave every
starting call a gap. The first 150 packets of a media stream now have a share of their own, and the engine logs the endpoints of what it drops, so only
a call on such a port gets a gap (`FailureTest.CallThatIsAdmittedWhileAFloodFillsTheMemoryHasNoGap`). That fails for over 64 ports in 100 ms, for ever new
RTP streams, and for the ring, whose drops the hook counts without their ports. Shedding the calls of that time would lose whole calls instead of their first second, and was itself reported as a bug
(unrelated-udp-sheds-calls). The expected failure is `FailureTest.KnownIssueFloodOnManyPortsGivesANewCallAGap`.
