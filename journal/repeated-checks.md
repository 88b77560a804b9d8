# Checks repeated on f9ceb89

The machine had 32 cores and a load average of 20 to 450 from other work. Models ran the checks.

| Check | Result |
|---|---|
| The 112 reproducers written against 0.3.0, unchanged | 107 show no bug. Four cannot run: two expect expiry after a clock step, one sends HEP from a host that is not in `hep-sender`, and one reads a table file that the repair has replaced. The history checker reports 104 violations, which were not examined one by one: it knows neither masked dumps nor the new search keys, and its port in the next row replaces it |
| The ported history checker, 22 runs | About 16,000 calls, 289,000 requests and 246 faults. No foreign packet, silent loss or lost stored data. It detects 23 of 23 falsified answers. Its five finds have files in `bugs/` |
| 66 nodes, of which 22 fail | The longest seal during the fault took 57.9 s, and the longest fetch 4.73 s. 48 calls that only failed nodes had seen were sealed on their return, after up to 160 s |
| Simulation, 1,500 drawn plans from seed 310001 | No violation |
| Simulation, the 249 longest plans of seeds 311501 to 317000 | Seed 314059 fetched a call of 4 hours in 5.7 s. Seed 311688 exceeded the time limit at idle priority |
| An upgrade under load to b49c801 | 611 of 611 calls were exact, and no dump changed. From 0.3.0, 591 dumps were unchanged |

## Soak

`bench.soak` ran 150 calls with a retention of 5 minutes, for 60 and for 48 minutes. Every checked call was exact. The first run failed the limit of
15% growth, and the second passed it. See [memory-does-not-level-off](bugs/memory-does-not-level-off.md).
