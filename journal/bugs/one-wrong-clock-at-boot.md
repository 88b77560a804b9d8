# One index node with a wrong clock deleted every stored call

Found by the stress tester, a model.

**Symptom.** An index node booted 32 days ahead, 3 s before its link was up. All chunk files were gone 170 s later.

**Cause.** The isolated node defined cluster time alone, the others followed it as their leader, and expiry used that time.

**Fix.** A time counts only once a majority confirms it, and retention counts only time that a monotonic clock has measured. See
../cluster-time-majority.md.

**Test.** `test_faults_clock.py` and `SynchronizedClockTest.OneNodeThatBootsIsolatedWithAWrongClockAdoptsTheClusterTime`.

**Cost.** A rebooted node exchanges no data until it reaches a node with a confirmed time.
