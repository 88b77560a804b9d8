# expired-call-leaks-into-reuse

Found by the index tester, a model. An expiring call's last records changed or hid a later call with its Call-ID and From tag.

**Cause.** A row expires by chunks, so fragments outlasted the LegRecords that separated the calls.

**Fix.** Records before a row's first INVITE are ignored once one of them is old enough to have lost its LegRecord.

**Test.** `ExpiringCallLeavesNeitherItsIdNorItsRecordsToTheNextCall` in `tests/unit/index`.

**Cost.** One more pass over a leg's records. Speed was not measured.
