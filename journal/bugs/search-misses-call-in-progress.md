# search-misses-call-in-progress

Found by the index tester, a model. A search by node found a call in progress only by its first node.

**Cause.** Each node's start had only its own terms, and only the first start counts.

**Fix.** The terms of all starts of a leg are matched together.

**Test.** `SearchFindsACallInProgressByEachOfItsSipNodes` in `tests/unit/index`.

**Cost.** More candidates per search. Speed was not measured.
