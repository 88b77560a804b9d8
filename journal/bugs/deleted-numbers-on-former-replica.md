# deleted-numbers-on-former-replica

Found by the index tester, a model. Deleted calls' numbers stayed in the files of a shard's former replica.

Cause, fix, test and cost are those of [deleted-numbers-stay-after-shard-move](deleted-numbers-stay-after-shard-move.md).
