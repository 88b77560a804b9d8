# `maintenance start` reserved a node although too few chunks remained

Found by the tester of the operator's tools, a model.

**Symptom.** In a rolling reinstall of six store nodes (4+2), a third node was granted while two lacked their chunks, and sealed calls were lost. A
third was also granted for some seconds after the restart of a fourth.

**Causes.** Only a segment's auditor knew that a holder lacked a chunk, and that was forgotten when the auditor stopped. And the check skipped each
segment that seemed unreadable already, so one more doubt turned a refusal into a grant.

**Fix.** The holder [confirms its own inventory](../confirmed-holders.md), and reports itself until then. Every unexpired segment of the node counts.
Three mistakes of the same kind were found by reading, and have no test of their own:

- One answering replica of a shard sufficed for the check, although it can lack an entry. It now takes a majority.
- A decision stayed valid if another node's whole window, with a reinstall, fell between the assessment and its write. It is now repeated.
- Repair could move an intact chunk to a reserved node, after others had been granted because of that chunk.

**Test.** `RestartOfOneHolderDoesNotMakeAnotherSafe`, `HolderStaysIncompleteAfterItsAuditorHasStopped` and `RandomMaintenanceTest`, in which each of
the six seeds made a sealed call unreadable before the fix.

**Cost.** See the decision. While a segment is lost for good, its holders need `--force`.
