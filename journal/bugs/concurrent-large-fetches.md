# concurrent-large-fetches

Found by the models that reviewed release 0.3.0. 64 slow downloads of a large call took 4.9 GB, and could fail
after HTTP 200.

**Cause.** Only the number of downloads was limited, and one read timeout ended a download.

**Fix.** Downloads reserve their estimated memory or get 503, and a read is retried after the first byte.

**Test.** `RefusesALargeDownloadBeyondTheMemoryBudgetAndServesASmallOne` and
`ReadTimeoutAfterTheFirstByteDoesNotEndTheDownload` in `tests/unit/api`.

**Cost.** Fewer large downloads run at once.
