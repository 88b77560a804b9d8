# After a total loss, a raised retention and a restore, `not_found` overstates the retained period

**Found by** a developer, a model, as the cost of [restore-hides-sealed-calls](restore-hides-sealed-calls.md). A call that had expired is
`not_found`, with a `retention_horizon` before its start.

**Cause.** The replicas' saved horizon is lost with their disks. A restore writes the backup's horizon only into records, so a lookup without a
result does not see it.

**Fix.** A restore also writes that horizon to each loss row, where only `not_found` reads it. The first attempt had raised the replicas' horizon, and
thereby expired the target's own calls.

**Test.** `RaisedRetentionTest.HorizonAfterARestoreIsThatOfTheBackup`.

**Cost.** One more index read for each `not_found`. The answer can understate the retained period if the target has older calls of its own.
