# The upgrade procedure from 0.4.0 could stop a mirror during its takeover

Found by CI: one run of `test_upgrade.py` gave 87 calls a needless `node_down` gap on proxy1, which began 5 s before its restart. That run kept no logs.

**Cause.** Only a mirror of 0.4.0 can publish the log of an upgraded sniffer. The manual and the test waited until *a* node had logged
`published the capture log of NAME`. But a mirror that was replaced shortly before, for example for one slow sync, still has a stale copy, and publishes that too.
It finished first, and the next node to be upgraded was the current mirror, which was still publishing. The gap was true: those 5 s were lost.

**Wrong guesses.** The rewritten mirror sender is not involved, because the owner and both mirrors ran 0.4.0. Nor is the moment of the signal: six sniffers that
were stopped from 20 ms before to 150 ms after a slice boundary had no such gap.

**Evidence.** The test's scenario, with proxy1's mirror paused for 1 s. One run each:

| Pause | Wait | Calls with a needless gap | Gap share | Seal delay, p99 and maximum |
|---|---|---|---|---|
| None, the failed run | For any node | 87 | 0.0067% | 51.4 and 52.0 s |
| 25 s before the restart, so that the stale copy is removed in time | For any node | 0 | | |
| 4 s before the restart | For any node | 75 | 0.0058% | 51.5 and 52.0 s |
| 4 s before the restart | For every takeover | 0 | | |

In the third row, the stale copy was published 0.2 s before the current mirror was stopped. It has the failed run's signature, which cannot prove that run's cause.

**Fix.** The procedure waits until every takeover that has started has finished, and the test also for the mirror with the newest copy. The test's workload and limits are unchanged,
and it keeps the nodes' logs. No code of this release can help, because it cannot read that log.

**Cost.** None.
