# A restart left the keys and numbers of a deleted call in the table files

**Found by** the index tester, a model, by reading.

**Cause.** The key ranges that awaited compaction were only in memory.

**Fix.** They are stored in the batch that erases the values, and removed once all are compacted. Only the first 9 bytes of each
bound are stored, because a search key has a phone number.

**Test.** `StorageTest.PurgeOfADeletedCallResumesAfterARestart`.

**Cost.** After such a restart, the replica compacts all search keys of the call's hour.
