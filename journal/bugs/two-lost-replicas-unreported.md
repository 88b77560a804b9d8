# The loss of two replicas was not recorded if the third had only just caught up

**Found by** the operator tester, a model. A replaced replica stopped soon after it was ready, and the two others later lost their disks. 20 of 20 sealed calls were `not_found`, with no alert.

**Cause.** A complete time of 0 was taken for a new cluster. A new replica gets its first one in a later repair round, and syncs it up to 150 s later.

**Fix.** Only [replicas from before the first shard map](empty-index-starts-first.md) show a new cluster. Otherwise a complete time of 0 vouches for nothing. A replica also
sets that time when it catches up, so it is synced with its shards and the recorded loss stays short.

**Test.** The two `LostShardTest.TwoEmptyDisksAreALoss` tests.

**Cost.** If the remaining replica runs 0.3.0, which has no complete time, all earlier calls of its shards get `index_rows_lost`.
