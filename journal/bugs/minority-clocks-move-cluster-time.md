# The clocks of one failure domain expired every call

Found by the index tester, a model.

**Symptom.** With 3 of 9 index nodes 32 days ahead, 10 of 10 sealed calls were `not_found`.

**Cause.** The references were the first five index nodes by name, so one domain could have three of them.

**Fix.** Each domain has one vote, the references are taken from the domains in turn, and retention counts only measured time. See
../cluster-time-majority.md.

**Test.** `SynchronizedClockTest.OneFailureDomainWithMostReferencesCannotImposeItsClocks`.

**Cost.** Calls expire late by the time in which no node ran.
