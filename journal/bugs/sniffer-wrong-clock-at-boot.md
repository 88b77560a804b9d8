# A sniffer that booted with a wrong clock kept the error

**Found by** a stress tester, a model. With an error of 20 s, 6 of 119 calls were exact, while `status` was healthy.

**Cause.** A node that started before it reached an index node took its wall clock for cluster time, and then only slewed.

**Fix.** Such a time is unconfirmed, and nothing leaves the node until a majority confirms it. If it was wrong, the node
discards those batches and restarts its roles; see [the majority rule](../cluster-time-majority.md). The reproducer gives 119
of 119 exact calls.

**Test.** `IsolatedBootWithAWrongClockIsAnOutageThatEndsInSeconds` in `tests/unit/node/wrong_clock_test.cpp`.

**Cost.** The time on a wrong clock is a `node_down` gap.
