# A former replica that returned after the retention erased the only copies of kept calls

**Found by** the third operator tester, a model. Three index nodes were decommissioned with `--disk-lost`, and returned with intact disks
after one retention period. They erased their rows, and 20 of 20 kept calls stayed `not_found`.

**Cause.** A shard counted as free of losses once its lost times preceded the retention horizon. Kept calls, tokens and audit entries
outlast that horizon.

**Fix.** A loss of any age makes the present replicas copy from a former one, which deletes the shard once they have.

**Test.** `LostShardTest.FormerReplicaThatReturnsAfterTheRetentionRestoresKeptCalls`.

**Cost.** Every later move of such a shard ends with a comparison with the former replica. After one retention period, a lost kept call
that no replica brings back is still `not_found`. Otherwise every unknown Call-ID of its shard would be `unavailable` for good.
