# A store node with an outdated node list emptied segments

- **Found by** the operator tester, a model.
- **Symptom.** A store node started while etcd was down, after nodes had been added. 45 of 89 sealed calls were then unreadable for good,
  and status was healthy.
- **Cause.** `SegmentAuditor::recover_size` counted a holder that its view lacked as an empty chunk, and recorded a size of 0. Repair put empty
  chunks on other nodes, and the real holders deleted theirs as orphans.
- **Fix.** Each step of that chain now needs positive evidence:
  - A holder without an answer is unknown, whatever the view says of it. One that the view lacks gets the normal repair delay.
  - The recorded size never shrinks.
  - A rebuild copies the holder's pieces beyond the recorded size, and never overwrites a longer chunk.
  - A replaced holder deletes its chunk only if the replacement is verified and has every piece that was certainly acknowledged.
  - An expired catalog entry stays 30 days longer while removed holders that do not answer could still supply the segment.
- **Tests.** `tests/unit/store/recovery_test.cpp`: `AuditorWithOutdatedNodeListKeepsChunksOfUnknownHolders`,
  `ReplacedHolderKeepsAcknowledgedStripesThatItsReplacementLacks`, `WrongRetentionKeepsTheEntryOfUnreachableDecommissionedHolders`.
- **Cost.** Both chunks may be read once more before an orphan is deleted, and chunks of kept calls are verified after each start. Not measured.
  A store node that still runs 0.3.0 has the bug until it is upgraded.
