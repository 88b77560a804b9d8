# Adding or decommissioning a sniffer gave gaps to rejected calls

Found by a tester of the fixes, a model. A regression of 81cf835.

**Symptom.** Each call that got a 503 in the 15 s before either operation had a gap of a day on every sniffer, although it was complete.

**Cause.** The rule for missed retries required coverage of the whole membership, which starts before the first capture and ends after the last published slice.

**Fix.** `CallCoverage::get_expected_range` excludes a first start of up to 30 s, as the outage list did, and the normal publication lag of 15 s at the end.

**Test.** `FirstStartOfASnifferIsAnOutageOnlyIfItIsSlow` and `DecommissionedSnifferGivesGapsOnlyIfItWasDown` in `FailoverTest`.

**Cost.** A retry to the node in those times gives no gap. The manual requires moving calls away before a decommission.
