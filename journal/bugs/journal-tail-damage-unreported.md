# Damage at the end of an older journal file gave short dumps

**Found by** the operator tester, a model. On a standalone node, calls lacked packets without a gap.

**Cause.** Damage counted as corruption only if an intact frame followed it in the same file.

**Fix.** Each file starts with the id and acknowledged size of the previous one, and the tables name the oldest file that must
exist. That also reveals a truncated or missing file. Damage at the end of the last file of a process needed
[a later fix](newest-journal-file-missing.md).

**Test.** `JournalDamageTest`. `StandaloneNodeReportsACorruptJournalButNoTornOne` cut a byte off every file and called that torn;
it now tears an append to the newest file.

**Cost.** About 20 bytes per journal file.
