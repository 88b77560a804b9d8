# delete-erases-later-call

Found by the index tester, a model. A deletion erased a call with the same Call-ID and From tag that was not indexed yet.

Cause, fix, test and cost are those of [delete-erases-unindexed-call](delete-erases-unindexed-call.md).
