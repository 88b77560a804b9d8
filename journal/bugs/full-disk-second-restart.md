# A second restart on a full disk lost a slice or all calls in progress

**Found by** the engine tester, a model. With restarts 7.5 to 13 s apart, 2,500 to 12,012 of 19,917 packets were missing, in gaps.

**Cause.** A new mirror session copies the start of the current file from the local disk, which lacked it. Every restart and takeover
request starts a session, so no copy had a whole file.

**Fix.** The part of the current file that the disk did not take stays in memory, and a new session copies it from there.

**Test.** `SnifferClusterTest.RepeatedRestartsOnAFullDiskLoseNothing`.

**Cost.** While the disk fails, one slice of the log is in memory, up to about 1/16 of `--memory-budget`.
