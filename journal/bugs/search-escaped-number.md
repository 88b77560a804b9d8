# search-escaped-number

Found by the clients tester, a model. Search missed a call from `sip:%2B15550003333@...`.

**Cause.** The escape's hexadecimal digits became part of the number.

**Fix.** Stored and typed numbers are decoded first. Terms that 0.3.0 wrote for a leading `%2B` match too.

**Test.** `SearchTerms` in `tests/unit/index`.

**Cost.** One more key range per searched party. A call that 0.3.0 sealed with another escape is found by its
digits without the `%`.
