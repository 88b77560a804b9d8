# After a total loss, a raised retention and a restore, `not_found` overstates the retained period (open)

**Found by** a developer, a model, as the cost of [restore-hides-sealed-calls](restore-hides-sealed-calls.md). A call that had expired is
`not_found`, with a `retention_horizon` before its start.

**Cause.** The replicas' saved horizon is lost with their disks. A restore writes the backup's horizon only into records, so a lookup without a
result does not see it.

**Not fixed.** The first attempt raised the replicas' horizon, and thereby expired the target's own calls. A horizon in the loss rows that only
`not_found` reads was not tried.

**Test.** `RaisedRetentionTest.KnownIssueHorizonAfterARestorePrecedesAnExpiredCall` is the expected failure.
