# deleted-kept-call-returns-in-shard-move

Found by the durability tester, a model. A deleted kept call returned from a replica that had missed the deletion.

Cause, fix, test and cost are those of [deleted-kept-call-returns](deleted-kept-call-returns.md).
