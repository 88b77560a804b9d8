# A damaged MANIFEST deleted the index

**Found by** the contracts tester, a model. 20 of 20 calls were `not_found` on a healthy node.

**Cause.** RocksDB took the damage for a torn write, opened an earlier state and deleted the later tables.

**Fix.** Each sync stores a number in the tables and in a file beside them. A read-only open compares them first, and a mismatch
starts a salvage.

**Test.** `RecoveryTest.StandaloneNodeLosesNothingWithADamagedManifest` and
`SalvageTest.ManifestThatEndsEarlyGivesDataLossAndKeepsTheTables`.

**Cost.** A start opens the tables twice; not measured.
