# What the correctness fixes cost

Each file in `bugs/` states what its fix costs. This is the total, together with the other changes since release 0.3.0.

```sh
python3 -m bench.system --calls 2000 --seconds 90 --sample 1000 --seed 2801 --no-tcpdump
```

Release 0.3.0 (1e2317e) and commit 5045bbf alternated three times on an idle AMD EPYC virtual machine with 32 vCPUs. Each used its own
generator and checker, and captured the same 51,464,552 observations on 12 nodes. All 1,000 sampled calls were exact in every run.

| Figure, by run | 0.3.0 | 5045bbf |
|---|--:|--:|
| Thousands of observations per CPU-second, steady state | 645, 688, 660 | 614, 669, 634 |
| The same for the whole run | 553, 622, 600 | 562, 589, 562 |
| Disk bytes per wire byte | 0.182, 0.186, 0.186 | 0.184, 0.184, 0.180 |
| Peak memory of the busier relay, MiB | 722, 723, 724 | 805, 761, 753 |
| Peak memory of the busier proxy, MiB | 489, 482, 489 | 507, 509, 509 |
| Fetch p50, ms | 10.8, 11.2, 10.8 | 11.8, 12.3, 11.7 |
| Fetch p99, ms | 28.0, 28.3, 29.1 | 29.3, 29.9, 28.5 |
| Longest seal delay, s | 48.0, 48.0, 48.0 | 48.0, 48.0, 48.0 |

Comparing each commit's worst run, the steady state is 5% slower and a relay needs 11% more memory. Nothing was tuned.
The run has no faults, so it does not measure availability.
