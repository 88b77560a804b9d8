# A call in progress is sealed while its nodes are unreachable

**Found by** a model that reviewed the manual. Open.

**Why the index cannot decide.** Suppose that one failure domain has a call's proxy and relay, and is cut off at time t. In one run the
call ends at t + 1 s, and in another it continues. The other nodes receive the same messages in both. At t + 61 s, the first run requires
`sealed`, and the second `not_yet_sealed`. The index answers `sealed`, with `end_reason` `capture_lost` and gaps, because the
other choice withholds the captured part of every such call for as long as the outage lasts. When the nodes return, the call gets new
revisions but stays `sealed`, because a sealed call never reopens.

The same argument applies to two late answers. A held call that ends without a BYE sends what a call that stays on hold sends, so it is
sealed after 4 hours. A call is `not_found` until its first record arrives, and that answer lists the times that no node has published.

**Test.** `IndexKnownIssueTest` expects each of these failures.
