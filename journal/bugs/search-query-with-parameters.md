# search-query-with-parameters

Found by the page tester, a model. A search for `+15557770004;npdi` found no call.

**Cause.** The parameters became part of the number.

**Fix.** A query ends at its first semicolon.

**Test.** `IgnoresTheParametersOfAQuery` in `tests/unit/index`.

**Cost.** None.
