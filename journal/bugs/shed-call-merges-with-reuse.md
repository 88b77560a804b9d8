# shed-call-merges-with-reuse

Found by the index tester, a model. A shed and a captured call with one Call-ID and From tag became one call.

**Cause.** Only LegRecords and relay sessions separated the uses of a LegId.

**Fix.** A ShedRecord names the node and time of its INVITE, and counts as a start.

**Test.** `ShedAndCapturedCallsStaySeparate` in `tests/unit/index`, and `RefusalNamesTheNodeAndTimeOfTheInvite` in
`tests/unit/signaling`. The first version of the fix lacked the sniffer's part, which the index's test could not show.

**Cost.** Two fields in ShedRecord. Calls still merge if 0.3.0 wrote the record, or if the next call starts within 5 minutes of a
shed one and shares no SIP node with it. Speed was not measured.
