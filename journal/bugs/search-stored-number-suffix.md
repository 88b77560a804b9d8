# search-stored-number-suffix

Found by the page tester, a model. The plain number does not find a callee `15557770012p123`, or a caller with an
escaped `%3Bcpc%3Dordinary`.

**Cause.** The suffix is part of the stored search term.

**Fix.** Open, and not attempted.

**Test.** `KnownIssueSuffixOfAStoredNumberHidesIt` in `tests/unit/index` is an expected failure.
