# A new call was briefly listed as two

**Symptom.** In `test_faults_floods.py` at 00bd1de9, a lookup 2.4 s after a call's start answered `multiple_matches`. From 0.6 s later it was one call again. The test passed in two other runs.

**Cause.** Not traced. Probably the relay's record of a further session arrives before the proxy's record of the SIP that explains it, and `find_session_boundary` then starts a second call.
Such a split should wait for the coverage of the session's controller.

**Open.** In the same run, `test_upgrade.py` failed with a possible `node_down` gap of under 0.2 s in 3 of 78 early calls. Their 40 s window reached the time at which the upgrade stopped proxy1,
and that check is given no outage. Whether the test or the entry is wrong is not decided.
