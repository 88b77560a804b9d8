# search-non-ascii-user

Found by the page tester, a model. A user part without ASCII letters or digits is refused, and `möller` finds `müller`.

**Cause.** Search terms keep only ASCII letters and digits.

**Fix.** Open, and not attempted.

**Test.** `KnownIssueLettersOutsideAsciiAreIgnored` in `tests/unit/index` is an expected failure.
