# false-findings-after-partition

Found by the history tester, a model. After a partition, calls with perfect audio had `one_way_audio` with "0
arrived", although the dump had the packets.

**Cause.** A node adds withheld packets and removes their gap before it publishes their stream record. The
findings took the missing record for missing packets.

**Fix.** If such a node has stored more media packets than its records count, its records are no evidence of
missing audio.

**Test.** `StoredPacketsThatAwaitTheirStreamRecordAreNotLost` in `tests/unit/findings`.

**Cost.** A real fault in that call is missed until the record arrives.
