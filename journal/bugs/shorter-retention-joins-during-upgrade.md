# New index nodes with a shorter retention expired the calls of a 0.3.0 cluster

**Found by** the third operator tester, a model. Two index nodes with a shorter `retention` joined a cluster of 0.3.0, and were corrected
after 15 s. After the upgrade, 30 of 30 sealed calls were `not_found`.

**Cause.** Release 0.3.0 registers no retention, so the new nodes took their own for the longest. They saved that horizon, every upgraded
node adopted it, and it never moves back. They also dropped the older rows of the shards that moved to them.

**Fix.** A replica saves a horizon, or drops expired rows, only if it knows that no store or index node has a longer retention. That
also covers the moment in which a node has seen a longer retention in the membership but has not yet applied it.

**Rejected.** An unlimited retention during the upgrade would show the calls that 0.3.0 has partly expired.

**Tests.** `PreviousReleaseTest.NewNodesWithAShorterRetentionExpireNoCall` and `RetentionOfTheLastUpgradedNodeAppliesFromItsRegistration`.

**Cost.** The index of an upgraded node grows until the last store or index node is upgraded or decommissioned.

**Open.** If every upgraded node has the shorter value, those nodes hide the older calls until it is corrected, and those with the store
role delete their chunks, as a node of 0.3.0 with that value would. Keeping the chunks was considered and not built: in every ordinary
upgrade, the holders of 0.3.0 would expire theirs alone, and the auditors would report those segments as degraded.
`UpgradeKnownIssueTest.UpgradedStoresWithAShorterRetentionDeleteTheChunksOfRetainedCalls` expects this failure.
