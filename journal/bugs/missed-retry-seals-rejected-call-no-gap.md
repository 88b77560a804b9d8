# An answered call was sealed as rejected, without a gap

Found by the history tester, a model.

**Symptom.** After a 503 or 302, the caller repeated its INVITE to a node whose sniffer was down, and talked for 15 s. The manifest had the first status,
3 of 307 observations and no gap.

**Cause.** The index read only the coverage of the nodes that the call's records named.

**First fix.** After a status from 300 to 599, except 486 and 487, an outage of any sniffer in the next 15 s gave gaps on all of them. That missed other statuses and later
retries, and gave most rejected calls gaps while any sniffer was down.

**Fix.** The outage is a [possible gap](../possible-gaps.md) of every call. The owner of a redirection's Contact address also becomes a node of the call.

**Test.** `FailoverTest`, `PossibleGapsTest` and `IndirectHopTest`.
