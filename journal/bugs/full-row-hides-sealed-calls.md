# full-row-hides-sealed-calls

Found by a tester, a model. A device used one long Call-ID and From tag for every call. After about 2,650 calls, its first, kept call answered 503. A search omitted it without `missing`, and an erasure finished with 0 calls.

**Cause.** All calls with one LegId share a row. `RowTable::read_rows` and `merge_buffered_values` return no value of a row over 16 MiB, and nothing stops its growth. `resolve_positions` and `Sealer::seal_legs` skip ResourceExhausted. The tester ran this once with the trigger.

**Partial fix.** A search and the list of kept calls report `missing`. An erasure or release handles the other calls, reports the error and stays open. `SubscriberActionTest.CallWithAFullRowIsReportedAndDelaysNoOtherErasure` shows it.

**Open.** The calls stay unreadable. These designs were considered, and none was built:

| Design | Obstacle |
|---|---|
| Read a row by time range | Chunks are keyed by digest, so a replica still reads the whole row. A lookup writes seals, and would seal the calls at the range's edges from partial records. A deletion rewrites the whole row |
| Shed a LegId before its row is full | A sniffer forgets a leg after 40 s, and refusals fill the row too |
| Refuse later records at the replica | The later calls would be lost without a trace |
