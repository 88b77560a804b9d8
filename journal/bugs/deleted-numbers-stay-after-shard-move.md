# deleted-numbers-stay-after-shard-move

Found by the store tester, a model. Deleted calls' numbers stayed in the files of a shard's former replica.

**Cause.** Removing a shard left its search keys.

**Fix.** A sweep in bounded steps deletes and compacts them.

**Test.** `FormerReplicaKeepsNoSearchKeys` in `tests/unit/index`.

**Cost.** A scan and compaction of the search table after a move. Keys of moves that preceded the upgrade stay. Speed was not
measured.
