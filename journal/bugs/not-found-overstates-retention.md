# After a raised retention, `not_found` claimed that expired calls were retained

**Found by** the storage tester, a model. After a change from 70s to 30d, a call that had expired was `not_found` with a
`retention_horizon` of 30 days ago.

**Cause.** Lookups hid calls with the replicas' saved horizon, but the answer gave the horizon of the present retention.

**Fix.** The answer has the later of the two. So do the outage list, the check for lost rows before `not_found`, and the alert
`index_rows_lost`, which had the same mistake.

**Test.** `NodeRetentionTest.NotFoundReportsAHorizonAfterTheExpiredCall`.

**Cost.** None. The horizon comes with the coverage that the answer reads anyway.
