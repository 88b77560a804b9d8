# A call in progress is sealed while its nodes are unreachable

**Found by** a model that reviewed the manual. The answer now [states the doubt](../unconfirmed-seals.md).

**Why the index cannot decide.** Suppose that one failure domain has a call's proxy and relay, and is cut off at time t. In one run the
call ends at t + 1 s, and in another it continues. The other nodes receive the same messages in both. At t + 61 s, the first run requires
`sealed`, and the second `not_yet_sealed`. The index answers `sealed`, with `end_reason` `capture_lost` and gaps, because the
other choice withholds the captured part of every such call for as long as the outage lasts.

The same argument applies to two late answers. A [silent held call](held-call-without-bye.md) that ends without a BYE sends what a call that stays on hold
sends, so it is sealed after 4 hours. A call is `not_found` until its first record arrives, and that answer lists the times that no node has published.

## Review by a model that did not write this argument

**It holds** for the moment of the seal if all the call's nodes are cut off, and for a held call that ends without any packet. It does not
cover three cases in which the system does know:

| Case | Result |
|---|---|
| A new call whose sniffer is reachable | [Fixed](new-call-not-found.md). The argument confused what the index knows with what the cluster knows |
| The nodes return, and their records show that the call continues | [Fixed](../unconfirmed-seals.md): the seal is revoked |
| The sniffers are reachable, but publish no coverage for 55 s because nothing can be stored | [Fixed](stalled-storage-seals-calls.md) |

**Test.** `UnconfirmedSealTest`. `IndexKnownIssueTest` expects the failure of the silent held call.
