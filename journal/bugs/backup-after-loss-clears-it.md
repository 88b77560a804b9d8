# Restoring a backup from just after a loss cleared the loss

**Found by** the operator tester, a model, by reading.

**Cause.** A backup's time lags by some seconds, so it could precede the end of a loss that the backup shared.

**Fix.** A restore clears nothing that the backup's own loss rows list.

**Test.** `RecoveryTest.BackupFromJustAfterALossDoesNotClearIt`.

**Cost.** None.
