# A released call outlasted its payload retention, and a lowered retention

**Found by** two testers (models). A call with 70 s of payloads had all its audio at 100 s. A call released under 30 days stayed after the retention was lowered to a minute.

**Cause.** The manifest preferred the kept copies, which never lose their payloads. The expiry queue read an entry only at the time computed at the release.

**Fix.** A released call is read from its original blocks. A queue entry names its retention, and is scheduled again when that differs.

**Test.** `ReleasedCallIsReadFromItsOriginalBlocks` and `ReleasedCallExpiresWithALoweredRetention`.

**Cost.** A new keep copies the blocks again. The earlier copies stay on disk until the call is deleted, and a new keep makes them readable again.
