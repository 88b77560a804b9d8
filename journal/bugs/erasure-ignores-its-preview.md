# An erasure took more than its preview listed

**Found by** a tester (a model) on the page. A call made after the list was erased, and so was one listed as spared whose hold then ended. Clearing "Include kept calls" after the list had no effect.

**Cause.** The confirmation sent only the number, and each pass of the worker decided anew.

**Fix.** A preview stores its ids as a plan, under a key that hashes its number and `include_kept`. The page confirms that plan, removes the list when an input changes, and marks kept calls. The worker adds each call that it spares to the plan.
`--yes` precedes its list, so it still covers unpublished calls, but never a spared one. A digest of the list in place of a stored plan was rejected: a number with a call every few seconds could never be confirmed.

**Test.** `test_erasure_takes_only_the_calls_of_its_preview`, `test_preview_names_its_kept_calls_and_ends_when_that_choice_changes`, `ErasureSparesACallForGoodOnceItHasSparedIt`.

**Cost.** A preview writes up to 1 MiB to the catalog, for an hour, and lists at most 20,000 calls. A request without a plan first makes one, which takes up to 6 s.
