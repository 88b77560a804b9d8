# A raised retention left `unreadable_segments` for the whole new period

**Found by** the storage tester, a model. After a change from 200s to 30d, 3 segments stayed unreadable with every node up.

**Cause.** Holders had expired the chunks, and the retention changed before an audit deleted the catalog entries. The auditor then
judged them by the new retention, and counted them as lost.

**Fix.** If chunks are missing, the auditor reads the horizon that the index has saved. It deletes the entry of a segment before that
horizon whose chunks are gone. It allows 10 s, because the index saves the horizon every 5 s.

**Test.** `NodeRetentionTest.SegmentThatExpiredJustBeforeARaiseIsNotUnreadable`.

**Cost.** One index read per audit while chunks are missing. A segment that is really lost in its last 10 s raises no alert.

**After an index outage.** Holders expired chunks while all index nodes were stopped, and so got ahead of the saved horizon. A raise at
that start showed calls that could not be downloaded. A holder now removes a chunk only once the index's horizon has passed it, or if its
disk is nearly full. That costs one index read per removal round. The test is
`NodeRetentionTest.RaiseAfterAnIndexOutageShowsNoCallWithoutItsChunks`.
