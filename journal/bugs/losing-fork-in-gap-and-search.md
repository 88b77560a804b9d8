# losing-fork-in-gap-and-search

Found by the page tester, a model. A losing fork's audio replaced the callee's during a gap, and its loss set the call's
MOS in search.

**Cause.** The audio selection, the filling of gaps and the call summary used all hops.

**Fix.** They use the conversation's hops. A losing fork is audible only outside the conversation.

**Test.** `LosingForkDoesNotFillAGap` in `tests/unit/dump`, and `LosingForkDoesNotSetTheLossOfTheCall` in
`tests/unit/index`.

**Cost.** Each call summary repeats the analysis of forks.
