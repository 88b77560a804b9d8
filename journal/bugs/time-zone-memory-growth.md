# time-zone-memory-growth

Found by the clients tester, a model. Each new spelling of `time_zone` cost a node 52 KiB for good.

**Cause.** Abseil caches every name, known or not.

**Fix.** Only the one spelling of an existing zone file reaches Abseil.

**Test.** `AcceptsOneSpellingOfEachZone` in `tests/unit/api`.

**Cost.** None.
