# An outage during the setup makes a node ignore a retention rule

**Found by** a tester (a model), on a live cluster.

**Symptom.** With the proxy cut off, the gateway gave two calls the default retention. One was served too long, and the other expired early.

**Cause.** Only exclusions made a node wait for selectors, and nothing revised a block's retention.

**Fix.** A retention rule counts too. A fragment with unknown selectors gets the shortest retention of any rule, and [is emitted again](../recording-evidence.md) with its own. A reader already prefers the copy that lasts longest.

**Tests.** `RetentionRuleTest`.

**Cost.** Such fragments are stored twice. If their node restarts before the second emission, they keep the shortest retention.
