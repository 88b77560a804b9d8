# A salvage did not report lost catalog entries

**Found by** the operator tester, a model. One damaged bit made a standalone node's calls unreadable and removed tokens. Status
reported nothing, and the corrupt tables were deleted.

**Cause.** Only damaged ranges of legs were recorded as a loss.

**Fix.** Damage in the catalog counts as a loss at the first position of every shard. That raises `index_rows_lost`, and keeps the
corrupt tables.

**Test.** `RecoveryTest.StandaloneNodeReportsDamageThatAffectsOnlyTheCatalog`.

**Cost.** None. The entries return only with a restore.
