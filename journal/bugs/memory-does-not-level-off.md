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

**Test.** `bench.soak --minutes 60`. It is too long for `make test`, so there is no expected failure.
