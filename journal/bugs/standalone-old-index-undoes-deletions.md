# An earlier copy of a standalone node's index undoes deletions (open)

**Found by** the operator tester, a model; see [standalone-old-index-unreported](standalone-old-index-unreported.md). Deleted calls and
revoked tokens return, with a warning.

**Cause.** Tombstones and revocations are only in the `index` directory.

**Not attempted.** A second log of them outside that directory would fix it. No fix is possible if the whole data directory is replaced, because
a standalone node has no other durable state.

**Test.** `LostShardTest.KnownIssueOutdatedIndexDirectoryOfAStandaloneNodeUndoesADeletion` is the expected failure.
