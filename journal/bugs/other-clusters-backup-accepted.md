# A cluster restored the backup of another

**Found by** the operator tester, a model. The other cluster's tokens became valid, and the restore cleared the record of the
loss.

**Cause.** A backup did not name its cluster.

**Fix.** A replica saves the cluster's fingerprint, the backup copies it, and a restore compares it.

**Test.** `RecoveryTest.BackupOfAnotherClusterIsRefused`.

**Cost.** A backup of tables that only release 0.3.0 has written has no fingerprint, and is still accepted.
