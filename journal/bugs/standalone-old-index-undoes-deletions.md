# An earlier copy of a standalone node's index undoes deletions

**Found by** the operator tester, a model; see [standalone-old-index-unreported](standalone-old-index-unreported.md). Deleted calls and
revoked tokens return, with a warning.

**Cause.** Tombstones and revocations are only in the `index` directory.

**Fix.** A standalone node appends them to the directory `deletions` before its journal, and replays that at each start. Merging is idempotent, so
it needs no comparison with the index. The log has no numbers and no block keys.

**Test.** `LostShardTest.OutdatedIndexDirectoryOfAStandaloneNodeUndoesNoDeletionOrRevocation`.

**Cost.** One more sync for a commit with a tombstone or token, and a directory that is never trimmed. Deletions of earlier versions are not in it.

**No fix is possible** if the whole data directory is replaced. In one execution a call is deleted and the directory of the day before is put back,
and in another the machine was off for that day. The node has the same bytes in both, and must hide the call in the first and serve it in the second.
`LostShardTest.KnownIssueOldDisksOfAllReplicasUndoADeletion` expects that failure.
