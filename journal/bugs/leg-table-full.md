# Unanswered INVITEs filled the leg table, and nothing was shed

**Found by** a model that tested release 0.3.0. One call got 51,130 gaps, and sealing stopped for 6 minutes.

**Cause.** Admission ignored the leg table, and each refused packet became a gap.

**Fix.** New calls are shed at three quarters of the table, and a full table reports one loss per second.

**Test.** `TableLimitTest.UnansweredInvitesShedNewCallsWithoutLossUntilTheyTimeOut` and
`TableFullOfBoundCallsReportsEachSecondOnce`.

**Cost.** During the reproducer's flood, 37 of 40 ordinary calls are shed. The other three are exact, and sealed within 45 s.
