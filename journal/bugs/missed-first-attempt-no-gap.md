# A rejected first attempt on a failed sniffer gave no gap

Found by the history tester, a model.

**Symptom.** A gateway whose sniffer is down answers 503, and an outside caller repeats the INVITE to another node. The dump lacks the first attempt's
3 messages, and has no gap.

**Cause.** The second INVITE looks like a first one. No captured packet or record names the first gateway.

**Attempt.** The rule for a missed retry cannot be mirrored, because it depends on the captured rejection. Without one, every call from outside that starts during
any sniffer's outage would need a gap. The fault tests forbid gaps in calls that the failed node never carried. The CSeq does not select the calls either: its first
value is arbitrary (RFC 3261), and a failover changes only the Via branch (RFC 3263).

**Two executions with equal captures.** The sniffer of gw1 is down. In one, the caller sends an INVITE to gw1, gets 503, and sends the INVITE to gw2. In the other, it
sends the same bytes to gw2 at the same time, as its first attempt. Only the first needs a gap. One answer fits both: a gap on gw1 in every call from outside. With one of 400
sniffers down, no such call would then be complete, and a gap would no longer tell which calls lost packets.

**Fix.** The outage is a [possible gap](../possible-gaps.md).

**Test.** `FailoverTest.EarlierAttemptOrUnnamedHopOfAnAnsweredCallIsInAPossibleGap`.
