# masking-nonstandard-secrets

Found by the page tester, a model. Scope `signaling` revealed `k=` without a method, `a=crypto` without `inline:`, a
`Signal` header, and digits in a fragment or part without an empty line.

**Cause.** The masker knew only the standard forms, and took such digits for a header or start line.

**Fix.** These forms, and header lines without a colon, are masked.

**Test.** `MessageDoesNotDependOnItsSecret` in `tests/unit/dump`.

**Cost.** A malformed header line is unreadable with scope `signaling`.
