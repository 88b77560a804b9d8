# A 407 counted as a forwarded outcome

Found by the engine tester, a model.

**Symptom.** A B2BUA with a constant header bridges one call, and 0.3 s later originates another, which is challenged and then
answered. One dump had both.

**Cause.** The fix of b2bua-without-common-number took any status from 300 for an end, and linked a failed attempt by its start
alone.

**Fix.** A response that the client repeats its INVITE after is no end, and a failed attempt needs a forwarded event too.

**Test.** The split case `challenge-merges-calls`.

**Cost.** None measured.
