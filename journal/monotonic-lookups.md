# Monotonic lookups

**Problem.** `test_multiple_matches` once got `not_yet_sealed` instead of `multiple_matches`. The first guess was that it asked
too early, because 0.2.0 publishes records once per second. The log showed otherwise: the test had waited for
`multiple_matches`, got it, and then got the older answer.

A publisher writes to three replicas at once, and a lookup uses the first two answers. While a record is on one replica, one
quorum sees it and the next may not. Lookups wrote such records back only for sealed and shed calls.

A local cluster got 200 calls. A client polled each every 5 ms, from before its INVITE until 150 ms after it was first found.

| Build | INVITE to first answer: minimum, p50, maximum | Calls that were `not_found` again |
|---|---|---|
| 0.1.0 | 0.66, 1.05, 1.44 s | 32 |
| 0.2.0 | 0.60, 1.21, 1.75 s | 10 |
| Write-back for unsealed calls too | 0.70, 1.20, 1.75 s | 0 |

The delay is 0.5 s for the admission decision, the log commit, and up to 1 s until the publisher's tick. A retry in the test
would have hidden the fault, so the test is unchanged. The write-back costs a round trip only if the replicas differ.
The simulation now checks that a call that was found stays found.
