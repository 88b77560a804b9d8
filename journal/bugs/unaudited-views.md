# unaudited-views

Found by the clients tester, a model. Answers 300, 409 and 410 disclosed numbers and addresses without an
audit entry.

**Cause.** They returned before the handlers that write the entry.

**Fix.** Each writes its entry first.

**Test.** `AuditsTheViewsOfUnsealedShedAndAmbiguousCalls` in `tests/unit/api`.

**Cost.** One replicated write per such answer, also for each poll of `fetch --wait`.
