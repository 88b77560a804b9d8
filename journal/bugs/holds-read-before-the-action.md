# Workers acted on holds that had changed

**Found by** a tester (a model). A hold added during another's release reported "kept", and its call expired. A paused node kept calls after their hold's release, for good. Two further defects came from reading: a held call
that outlasted its retention lost its start, and an old call was found only after up to 10 minutes.

**Cause.** A worker read the holds once per page, and the expiry of released calls never did. A hold waited for the seal, and searched old calls on a fixed schedule.

**Fix.** Every keep or release for a hold reads the holds again after its write, and reverses the write if they disagree. `delete_unkept_call` reads them after its intent, for deletion, erasure and expiry alike. A release passes again
after 2 minutes, for the write of a node that crashed. A hold copies an unsealed call's blocks at half their retention, and spaces its full searches by their cost.

A sweep that releases every held call without a hold was rejected, because an index that has lost a hold would then delete its calls. `keep ID --release` now accepts such a call.

**Test.** `SubscriberActionTest`, `StoppedHoldTest` and `LongRetentionHoldTest`, which stop a worker at 16 points of its pass.

**Cost.** About four reads of the holds per page in place of one, since concurrent calls share them. A released hold's number stays in the catalog 2 minutes longer.
