# The cluster was healthy before it had recovered a former replica's rows

**Found by** the third operator tester, a model. Three index nodes that were decommissioned with `--disk-lost` returned, and were removed
15 s after status and metrics allowed it. 20 of 20 calls stayed without their packets.

**Cause.** The copy from a former replica had no alert or metric. It also omitted that replica's write buffer, so unsealed rows waited
up to 150 s for their flush.

**Fix.** The copy includes the write buffer. Until it is complete, the present replica raises `awaiting_repair`, and counts the shard in
`index_catching_up_shards`.

**Test.** `LostShardTest.RecoveryFromAFormerReplicaIsReportedUntilItsUnsealedRowsAreCopied`.

**Cost.** Neither signal appears until the former replica has replayed its journal and answered its peers. An alert on the
decommissioned node itself was rejected, because one with a stalled disk would keep the cluster unhealthy.
