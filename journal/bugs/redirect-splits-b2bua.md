# A redirected or busy attempt of a B2BUA was a separate call

Found by the linking tester, a model.

**Symptom.** Without a common number, an attempt that got a 302, an unanswered 407, or an early 486 in a ring group had its own dump.
Both dumps had `ambiguous` gaps.

**Cause.** The fix of challenge-merges-calls ignored these responses even if the INVITE was never repeated.

**Fix.** With a generated identifier, an abandoned attempt joins the linked leg that began with it or replaced it. A forwarded 3xx is an outcome.

**Test.** `test_abandoned_attempt_joins_the_call` in test_split_dialogs.py.

**Cost.** An unrelated failed call is merged if it has the same constant and a number of a linked leg, and matches these times.

**Replaced.** A forwarded outcome links nothing any more. Such legs need `link-header` or copied media (../link-evidence.md).
