# Two damaged bytes and one replaced disk erased calls

**Found by** the contracts tester, a model. 37 of 300 sealed calls were `not_found`, although each row had an intact copy.

**Cause.** A replica answered one bad block by discarding all its tables, and found such damage only during a rebuild. Three
incomplete replicas then agreed, and deleted the quarantined files.

**Fix.** Replicas scrub their files, and copy each readable row from quarantined tables. Before a replica counts, it intersects
the damage of all three and writes what remains to a replicated loss row. Lookups turn that into a gap or `unavailable`.

**Test.** `RecoveryTest.EmptyReplicaIsRebuiltFromTwoCorruptOnes`, `ScrubRepairsDamageThatNoLookupReads` and `SalvageTest`.

**Cost.** The scrub reads up to 4 MiB/s. A read of legs reads one more key per shard, and a lookup that finds nothing takes a
further quorum read. Not measured.
