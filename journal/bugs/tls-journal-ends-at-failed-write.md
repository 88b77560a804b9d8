# A restart after a disk fault gives `encrypted` gaps

**Cause.** After one failed write, the journal of TLS connections dropped every entry until its next file, which began only 4 MB later.

**Fix.** A failure starts a new file, at most once a second. A snapshot that fails is repeated in the same file, so the previous one stays.

**Test.** `ConnectionJournalTest`.
