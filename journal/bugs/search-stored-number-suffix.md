# search-stored-number-suffix

Found by the page tester, a model. The plain number does not find a callee `15557770012p123`, or a caller with an
escaped `%3Bcpc%3Dordinary`.

**Cause.** The suffix is part of the stored search term.

**Fix.** The number without its suffix is a second search term.

**Test.** `FindsAStoredNumberWithAndWithoutItsSuffix` in `tests/unit/index`.

**Cost.** More keys for such numbers. Calls that release 0.3.0 sealed keep their terms, and are found by a prefix.
