# delete-erases-unindexed-call

Found by the clients tester, a model. A deletion erased a call with the same Call-ID and From tag that was not indexed yet.

**Cause.** The tombstone ran from 5 minutes before the call to the time of the request.

**Fix.** It runs from 1 s before the call's first record to its last evidence.

**Test.** `DeletionSparesACallThatIsNotIndexedYet` in `tests/unit/index`.

**Cost.** The deleted call's late records beyond that range are hidden, but stay on disk until they expire. A retry that only a
partitioned node saw appears as a call of its own. Speed was not measured.
