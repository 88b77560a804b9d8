# Search omitted an unsealed call whose root leg was not yet published

**Found by** the history tester, a model. A lookup found the call, but a search did not, for 1 to 2 s without a fault and for as long
as the proxy's sniffer was away.

**Cause.** Search dropped the positions of child legs. A root leg that is known only from a child's link has no position.

**Fix.** Until the root is published, the call has the position of its first published leg.

**Test.** `CallIdentityTest.SearchFindsACallInProgressBeforeItsRootLegIsPublished`.

**Cost.** The position changes when the root is published, which made a [paged search list the call twice](paged-search-lists-call-twice.md).
