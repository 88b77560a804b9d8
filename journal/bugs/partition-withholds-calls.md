# A relay that reached its gateway before its proxy lost media

Found by the review tester, a model.

**Symptom.** After a partition of 20 s, about 4,400 of 3,454,504 observations stayed in `ambiguous` gaps. The second fix in
partition-drops-rtcp caused this.

**Cause.** An input without a candidate counted as claimed by no call, although its binding was only delayed.

**Fix.** It counts only while no source of bindings is silent.

**Test.** `RandomTrafficTest.EveryCallIsExactAfterAPartitionOfTheProxy`, with seed 5. The reproducer misses nothing in two runs.

**Cost.** None measured.
