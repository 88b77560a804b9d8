# resumed-download-joins-two-files

Found by a model that reviewed provisional dumps. A download that moved to another node could join the start
of a provisional dump to the rest of the sealed one.

**Cause.** The client took equal revisions for equal bytes. A provisional and a sealed dump of the same
packets had one revision, and two releases can also encode one revision differently.

**Fix.** A provisional dump has its own revision. The next node must also repeat the delivered bytes, by
CRC-32C, and must not end before them.

**Test.** `ProvisionalDumpHasAnotherRevisionThanTheSealedOne` and
`ResumesOnlyFromANodeThatRepeatsTheDeliveredBytes` in `tests/unit/api`.

**Cost.** The client computes a checksum of each download.
