# A standalone node hid damage in a segment that was open at a restart

- **Found by** the durability tester, a model.
- **Symptom.** After one changed bit, a kept call answered 503 while status said "0 unreadable".
- **Cause.** The segment's size was inferred from the chunk's valid prefix, so it became the offset of the damage.
- **Fix.** The size never shrinks. Damage before the first inference had the same effect, so holders also report `written_size`: what they had
  appended, or the end of the last valid piece after the damage. If the last piece or a piece header is damaged while the node is stopped with
  the segment open, that still looks like a torn append.
- **Test.** `StoreRecoveryTest.StandaloneNodeReportsDamageBeforeAndAfterRecovery`.
- **Cost.** One optional field in `ChunkState`.
