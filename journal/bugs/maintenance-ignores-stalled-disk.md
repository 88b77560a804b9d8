# `maintenance start` counted a replica whose disk was stalled

Found by a tester, a model.

**Symptom.** The disk of one of three index nodes was frozen. A second was granted and stopped, and every lookup was `unavailable`.

**Cause.** A replica reported only a write that had failed, and not one that never returned. A store node with a stalled disk counted too.

**Fix.** A journal write that is pending for longer than its clients wait raises `index_storage_failed`. A store node with a stalled disk is no confirmed
holder, and one without a writable disk does not count for new segments.

**Test.** `NodeWithAStalledDiskIsNeitherAReplicaNorAStore`.

**Cost.** None. A stall is noticed only while a write is pending.
