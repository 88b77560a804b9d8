# A restart after a backward clock step cut a standalone node's calls

Found by the sniffer tester, a model.

**Symptom.** Each call in progress became two dumps, and 4,170 of 7,455 packets were in neither.

**Cause.** A restart took the time from the wall clock again, so cluster time jumped back and the capture log was not continued.

**Fix.** A restart without a reboot continues the saved time on the monotonic clock. See ../cluster-time-majority.md.

**Test.** `WrongClockTest.StandaloneNodeStepsOnlyAfterItsCallsHaveEnded` and
`SynchronizedClockTest.RestartWithoutARebootNeedsNoWallClockOrPeer`.

**Cost.** One small file, written every 30 s.
