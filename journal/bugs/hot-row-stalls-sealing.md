# hot-row-stalls-sealing

Found by the index tester, a model. Thousands of calls with one Call-ID and From tag stalled sealing and exhausted memory.

**Cause.** Each call split the whole row and copied its unreplicated records.

**Fix.** Both happen once for each row. A read still evaluates every call of the row.

**Test.** `UnreplicatedRecordsAreWrittenBackOnce` in `tests/unit/index`.

**Cost.** None known. Speed was not measured.
