# full-row-hides-sealed-calls

Found by a tester, a model. A device used one long Call-ID and From tag for every call. After about 2,650 calls, its first, kept call answered 503. A search omitted it without `missing`, and an erasure finished with 0 calls.

**Cause.** All calls with one LegId share a row. `RowTable::read_rows` and `merge_buffered_values` return no value of a row over 16 MiB, and nothing stops its growth. `resolve_positions` and `Sealer::seal_legs` skip ResourceExhausted. The tester ran this once with the trigger.

**Open.** No fix was tried. A row could be read by time range, or a node could shed a LegId before its row is full.
