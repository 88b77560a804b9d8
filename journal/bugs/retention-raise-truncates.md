# A longer retention brought back partly expired calls

**Found by** the store tester, a model. After a change from 30d to 60d, 5 of 5 expired calls were `sealed` again, with no gap and
without their first 145 s.

**Cause.** A row expires in chunks. Only the comparison of a call's start with the present horizon hid the remaining chunks.

**Fix.** Each replica saves the latest horizon that it has applied, and never reports an earlier one. A replica that is new or was
away adopts the horizon that two other index nodes have saved. One node's horizon is not enough, because a wrong option on that
node would then hide calls for good.

**Test.** `CallIdentityTest.LongerRetentionBringsBackNoPartlyExpiredCall`.

**Cost.** One field in the replica's progress. Release 0.3.0 saves no horizon, so the retention must not be raised in the restart
that upgrades from it.
