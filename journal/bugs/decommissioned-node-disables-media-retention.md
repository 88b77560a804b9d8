# A node that was decommissioned under 0.3.0 disabled the media retentions

Found by the upgrade tester, a model.

**Symptom.** With `payload-retention` of a minute, 10 of 10 calls still had their audio after 100 s.

**Cause.** The cluster writes the lowest format version of all registered nodes, and a decommissioned node's entry stays for ever.

**Fix.** Decommissioned nodes do not count. They get no new data.

**Test.** `StorageFormatTest.IgnoresDecommissionedNodes`.

**Cost.** None.
