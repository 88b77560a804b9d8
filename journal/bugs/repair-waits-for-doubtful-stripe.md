# A failed writer's segment was not repaired while its last stripe was in doubt

- **Found by** a review of the manual, by a model.
- **Symptom.** Such a segment stayed without parity until the unreachable holders returned or were decommissioned.
- **Cause.** Replacing a holder dropped it from the catalog, and with it any stripe that only it could complete. Repair therefore waited.
- **Fix.** The auditor records the size that the reachable chunks support, and repairs that much. Holders that it replaces meanwhile stay
  listed in `Segment.copies`. One that returns with more data becomes the holder again, and the size grows.
- **Tests.** `StoreRecoveryTest.RepairsWhileLastStripeIsInDoubtAndRestoresItWhenHoldersReturn` and `RepairsFromTheOnlyRemainingChunkOfAFailedWriter`.
- **Cost.** One optional field in the catalog entry, which 0.3.0 ignores.
