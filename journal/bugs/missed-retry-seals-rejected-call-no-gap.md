# An answered call was sealed as rejected, without a gap

Found by the history tester, a model.

**Symptom.** After a 503 or 302, the caller repeated its INVITE to a node whose sniffer was down, and talked for 15 s. The manifest had the first status,
3 of 307 observations and no gap.

**Cause.** The index read only the coverage of the nodes that the call's records named.

**Fix.** If an unanswered call from outside the cluster ends with a status from 300 to 599, except 486 and 487, the index reads the coverage of all sniffers. An outage in the next
15 s gives gaps on all of them. The limit is what running nodes have published when the call is sealed, so no seal waits longer. The owner of a
redirection's Contact address also becomes a node of the call.

**Test.** `FailoverTest` and `IndirectHopTest`.

**Cost.** A lookup of such a call reads a coverage row for each sniffer. While any sniffer is down, all such calls have gaps, although few have a retry.

**Still open.** A retry after another status, or over 15 s later, gives no gap. The captures equal those of the same call without a retry, which the fault tests
require to have no gap: their busy and cancelled calls end while other sniffers are down. See also `missed-first-attempt-no-gap.md`.
