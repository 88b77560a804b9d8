# Calls returned unreadable when a node with a longer retention was upgraded last

**Found by** the operator tester, a model. 20 calls were hidden during the upgrade and `sealed` after it, and 14 of them could not be downloaded.

**Cause.** The upgraded holders had removed their chunks by their own retention, while the index kept the rows for the node of 0.3.0.

**Fix.** That of [shorter-retention-joins-during-upgrade](shorter-retention-joins-during-upgrade.md). In the tester's case, all 20 calls return complete, as the longest
retention demands. Holders that still run 0.3.0 remove their chunks by their own value, which no upgraded node can prevent.

**Test.** `UpgradeRetentionTest.ShorterRetentionOfAllUpgradedNodesRemovesNoChunk`.
