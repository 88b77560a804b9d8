# An earlier copy of a standalone node's index undoes deletions

**Found by** the operator tester, a model; see [standalone-old-index-unreported](standalone-old-index-unreported.md). Deleted calls and
revoked tokens return, with a warning.

**Cause.** Tombstones and revocations are only in the `index` directory.

**Fix.** They are also in the [deletion log](../deletion-log.md), which is outside that directory and is replayed at each start. The log has no numbers and no block keys.

**Test.** `DeletionLogTest.OutdatedIndexDirectoryOfAStandaloneNodeUndoesNoDecision`.

**Cost.** One more sync for a deletion or revocation. Deletions of earlier versions are not in it.

**No fix is possible** if the whole data directory is replaced. In one execution a call is deleted and the directory of the day before is put back,
and in another the machine was off for that day. The node has the same bytes in both, and must hide the call in the first and serve it in the second.
