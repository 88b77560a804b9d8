# leg-limit-hides-search-page

Found by a tester, a model. A search page of 256 calls with 80 legs each listed none of them, with status 200. An erasure of their number finished with 0 calls.

**Cause.** The limit of 20,000 legs for one call was applied to a whole read. The search omits a call that is over the limit.

**Fix.** The limit grows with the requested legs, up to 500,000. Beyond that the read fails, and nothing is omitted.

**Test.** `SearchPageListsCallsWithOverTwentyThousandLegsInAll` in `tests/unit/index`.

**Cost.** One page can hold 25 times as many rows in memory.
