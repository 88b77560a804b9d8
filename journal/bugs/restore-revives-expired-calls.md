# A restore brought back expired calls

**Found by** the storage tester, a model. Calls expired, the retention was raised, and a backup was restored to empty replicas.
5 of 5 expired calls were `sealed` again, and their downloads were `unavailable`.

**Cause.** The backup had the rows of those calls, but not the saved horizon that hid them.

**Fix.** The backup has the horizon. If it is later than the present one, the restore first writes it to the loss rows, and each
replica applies it from there.

**Test.** `RaisedRetentionTest.RestoreBringsBackNoExpiredCall`.

**Cost.** Such a restore takes 10 s longer. It trusts the horizon of the one replica that made the backup.

**From a standalone node to a cluster.** A replica has one horizon for all calls, so the node's would hide the cluster's own older calls.
Such a restore instead writes the horizon into each restored record that precedes it. The test is
`RaisedRetentionTest.StandaloneBackupBringsNoExpiredCallIntoAClusterAndHidesNoneOfItsCalls`.

[Since a further bug](restore-hides-sealed-calls.md), every restore does so, and none uses the loss rows.
