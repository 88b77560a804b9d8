# A crash and a longer retention brought back expired calls

**Found by** the operator tester, a model. After a SIGKILL, 36 of 50 expired calls of a standalone node were `sealed` again, without their chunks.

**Cause.** The saved horizon became durable only with a sync of the tables, which one unsealed row delays by 150 s.

**Fix.** Each journal append has the horizon, beside the write mark.

**Test.** `SavedHorizonTest.LongerRetentionAfterAPowerLossBringsBackNoExpiredCall`.

**Cost.** 9 bytes per append. The horizon does not advance on disk while nothing is written, which needs all sniffers to be down.
