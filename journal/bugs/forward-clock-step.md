# A forward clock step ended a standalone node's calls

Found by the sniffer tester, a model.

**Symptom.** After a step of 5 hours, 3 of 3 calls in progress were sealed, and lacked 7,524 of 10,449 packets.

**Cause.** Cluster time followed the step at once, and every timeout of those calls expired.

**Fix.** A standalone node defers a step until no call is in progress or inside its window, also across a restart.

**Test.** `WrongClockTest.StandaloneNodeStepsOnlyAfterItsCallsHaveEnded`.

**Cost.** A node that is never idle keeps its wrong time, with a warning, until it is drained or rebooted. A cluster whose index
nodes all step forward by over a minute still steps at once, with gaps.
