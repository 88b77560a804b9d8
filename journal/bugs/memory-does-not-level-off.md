# Memory still rises after an hour at constant load (open)

**Found by** a developer, a model, with `python3 -m bench.soak --minutes 60` at f9ceb89.

| Mean over | Minutes 20 to 40 | Minutes 40 to 60 |
|---|--:|--:|
| Disk, MB | 718 | 730 |
| Index on disk, MB | 38.1 | 45.1 |
| Two proxies, MB | 73.7; 56.3 | 76.9; 68.4 |
| Two relays, MB | 93.9; 86.1 | 98.7; 92.4 |
| Three index nodes, MB | 160; 153; 147 | 173; 165; 157 |

A second run of 48 minutes rose by 8% on the proxies and by 7 to 9% on the index nodes between its last two thirds. In that run, the number of
capture logs and index journals was constant, and the chunk files rose from 464 to 592 while 24 calls were kept.

**Cause.** Not diagnosed. Several tables fill for hours before they reach their bounds, so the runs do not show whether the growth ends.
A run with many more calls per second would reach those bounds.

A later pair of concurrent runs of 32 minutes also read `process_heap_bytes`. Resident memory and live heap in MB, as means of minutes 15 to 20 and 30 to 32:

| Node | Default | With `dirty_decay_ms:30000` |
|---|---|---|
| proxy1 | 43 to 45; 26.2 to 26.8 | 38 to 39; 25.9 to 27.0 |
| relay1 | 76 to 78; 38.8 to 39.4 | 72 to 74; 37.7 to 38.8 |
| index1 | 143 to 144; 111 to 110 | 136 to 133; 111 to 109 |
| store1 | 87 to 90; 69.4 to 69.7 | 80 to 87; 63.9 to 69.5 |

On the nine nodes that were compared, default resident memory changed by -5 to +5% in that time. The shorter decay changed the level by a few MB and not the trend, so the
setting stays. The runs are too short to close this entry.

**Test.** `bench.soak --minutes 60`. It is too long for `make test`, so there is no expected failure.
