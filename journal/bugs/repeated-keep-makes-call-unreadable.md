# Repeating `keep` made a call unreadable

**Found by** the store tester, a model. After 1,027 keeps of one call, its row exceeded 16 MiB, and fetch and delete answered 503.

**Cause.** Each `keep` copied every block again, and added a record for each new location.

**Fix.** `keep` skips the fragments that are already kept. Its keep records are equal each time, so they merge.

**Test.** `ApiTest.RepeatedKeepCopiesOnlyTheFragmentsThatAreNotKept`.

**Cost.** None.
