# kept-call-missing-from-search

Found by the durability tester, a model. A kept call whose start moved was in no search after its retention.

**Cause.** Only the search entry at the time of `keep` was permanent.

**Fix.** The sealer writes another KeepRecord when the entry changes.

**Test.** `KeptCallWhoseStartMovesStaysSearchableAfterTheRetention` in `tests/unit/index`.

**Cost.** More search keys for such a call. Speed was not measured.
