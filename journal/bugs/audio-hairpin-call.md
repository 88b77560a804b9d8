# audio-hairpin-call

Found by the clients tester, a model. A call that returned to its gateway had "no audio".

**Cause.** Each hop of a cycle was taken for a relayed copy.

**Fix.** Of two hops that are upstream of each other, the earlier is the original.

**Test.** `FollowsAPathThatReturnsToItsFirstNode` in `tests/unit/dump`.

**Cost.** None.
