# Overloaded stores shed no call, and no call was exact

**Found by** a model as tester, with 1.5 times the load that the disks could write. Of 100 sampled calls, none was exact or shed.

**Cause.** Admission had no input from the stores until the capture log filled its budget.

**Fix.** Encoders report the time that they need per slice, and sniffers limit their calls by it, with the reason `store_load`. See [bounded-recovery.md](../bounded-recovery.md).

**Test.** `StoreBacklogTest.UtilizationFollowsTheLiveLoadButNoStallOrBacklog`, `AdmissionTest.CallsSettleBelowTheCapacityOfTheStores` and `PublishLagShedsOnlyAfterAnOverloadOfTheStores`.

**Cost.** Stores that need over 80% of their time now shed calls. The report is about 15 s late, so the calls of a sudden overload can first be sealed with gaps, which a revision closes.
