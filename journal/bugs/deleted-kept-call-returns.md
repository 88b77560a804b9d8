# deleted-kept-call-returns

Found by the index tester, a model. A deleted kept call returned from a replica that had missed the deletion.

Cause, fix, test and cost are those of [deleted-kept-call-returns](deleted-kept-call-returns.md).
