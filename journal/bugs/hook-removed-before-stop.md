# A hook that was removed just before a stop left time without a gap

**Found by** the capture tester, a model. 68 of 3,850 packets were in no dump and no gap.

**Cause.** The next process started the loss at the logged watermark, which can be up to 1 s after the last verification.

**Fix.** After a restart, the loss starts one verification interval before the watermark.

**Test.** `HookRecoveryTest.LossAfterARestartStartsAtThePreviousVerification`.

**Cost.** Such a gap is up to 1 s longer than the loss.
