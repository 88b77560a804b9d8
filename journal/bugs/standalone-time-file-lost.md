# A standalone node without its time file counted a clock step as elapsed

**Found by** the operator tester, a model, by reading. A unit test then showed its calls expire.

**Cause.** Only `cluster/time` recorded the last measured time, and no peer has a copy.

**Fix.** A node without peers saves a second file, and reads it if the first is missing or corrupt.

**Test.** `LostStateTest.StandaloneNodeWithoutItsTimeFileExpiresNoCallAfterAClockStep`.

**Cost.** A second small write every 30 s.
