# Status was healthy while only decommissioned nodes had the data

**Found by** the durability tester, a model. With all store nodes decommissioned, status was healthy, and 10 of 10 calls were
unreadable after the documented stop.

**Cause.** Only the active nodes of a role report data that has yet to move, and there were none.

**Fix.** The cluster status has a problem while the store or index role has no active node.

**Test.** `ApiTest.StatusReportsARoleWhoseNodesAreAllDecommissioned`.

**Cost.** None.
