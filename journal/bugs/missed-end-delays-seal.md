# A call whose BYE an outage hid was sealed up to 9 s late

**Found by** simulation sweeps. The seal's timeout starts at the earliest possible end, and three things were wrongly taken for proof that the call lasted longer.

| Seed | Cause | Fix |
|---|---|---|
| 7010147 | Withheld packets of the port's next call, 9 s after the last media and before a retransmitted BYE | Only withheld packets that follow the media without a pause disprove an earlier BYE |
| 8005120 | A retransmitted BYE, in a call without media whose answer the proxy had seen | A BYE may be a retransmission if a running endpoint of the dialog did not get it |
| 6002806 | The record of an ACK timeout, which a timer writes 32 s after the answer | The time of the last message counts |

**Test.** `WithheldPacketsAfterAPauseDoNotDisproveAMissedBye`, `ByeThatARunningEndpointDidNotSeeMayBeRetransmission` and `AckTimeoutInAnOutageDoesNotDelayTheSeal`
in `ManifestTest`, and a plan for each seed.

**Cost.** If the later end is the true one, such a call's first revision can have a `not_yet_published` gap.
