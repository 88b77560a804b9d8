# id-resolves-to-another-call

Found by the index tester, a model. The id of a deleted or expired call fetched and deleted another call with its Call-ID and From
tag.

Cause, fix, test and cost are those of [deleted-id-resolves-to-other-call](deleted-id-resolves-to-other-call.md).
