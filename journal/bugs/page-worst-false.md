# page-worst-false

Found by the page tester, a model. The link `#/search?worst=false` labelled the newest calls "Worst first".

**Cause.** The page checked only that the parameter was present.

**Fix.** It reads the value as the API does.

**Test.** `test_worst_false_is_newest_first`.

**Cost.** None.
