# A restore expired the target's own sealed calls

**Found by** the operator tester, a model. The backup of a standalone node with a shorter retention made 20 of 20 calls of another node
`not_found`, for good. No release had this bug; it came with the [fix for revived calls](restore-revives-expired-calls.md).

**Cause.** The restore raised the replicas' retention horizon to that of the backup, which applied it to all rows.

**Fix.** That mechanism is removed. Every restore writes the horizon into the restored records before it instead. It does not
hide a call of which the index has its own leg records, whether the backup has the same records or those of another node.
In such a call, each expired fragment that only the backup had is a gap.

**Tests.** `RaisedRetentionTest.RestoreHidesNoCallOfAnotherStandaloneNode` and `RestoreHidesNoCallThatHadExpiredOnlyOnTheBackupsReplica`.

**Cost.** `not_found` [needed a horizon of its own](restore-overstates-retention.md). A restore no longer waits 10 s.
