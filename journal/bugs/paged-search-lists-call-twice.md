# A paged search listed a call twice

**Found by** a developer, a model, as the cost of [search-misses-call-without-root-leg](search-misses-call-without-root-leg.md).

**Cause.** Until its root leg is published, a call has the position of a child leg. The root's position is older, and so can be on a later page.

**Fix.** The page token carries the last 64 positions of that kind, and later pages omit their calls.

**Test.** `CallIdentityTest.PagedSearchListsACallOnceIfItsRootLegIsPublishedBetweenThePages`.

**Cost.** Such a token is longer, and a node of an earlier version refuses it.
