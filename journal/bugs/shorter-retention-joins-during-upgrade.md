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

**Chunks.** If every upgraded node had the shorter value, those with the store role still deleted their chunks for good. A developer, a model,
found that by reading.

Keeping all chunks until the upgrade ends fails in the ordinary case: the holders of 0.3.0 expire theirs alone, and their auditors report those
segments as degraded, so the cluster is never healthy. A missing chunk on such a holder is no evidence either, because a new disk looks the same.
An upgraded holder therefore asks the store nodes of 0.3.0. They have no request for that, but they refuse the rebuild of an expired segment with
an error of its own, before they check their free space. The holder requests the rebuild of a segment that fits on no disk, and removes its chunks
only if one node answers "expired" and none answers "disk full". `UpgradeRetentionTest` shows it.

**Cost.** One request to each store node of 0.3.0 per removal round. If none answers, or only index nodes run 0.3.0, upgraded holders keep their
chunks, even on a full disk, and raise `expiry_delayed`. Upgraded index nodes still apply their configured retention to lookups, which destroys nothing.
