# A new call was briefly listed as two

**Symptom.** In `test_faults_floods.py` at 00bd1de9, a lookup 2.4 s after a call's start answered `multiple_matches`. From 0.6 s later it was one call again. The test passed in two other runs.

**Cause.** The recorded answer shows a second call without numbers or nodes, 1.3 s after the first: a relay session alone. The relay's record of a failover's session had reached the index before the proxy's record
of the SIP that explains it, and `find_session_boundary` took the missing SIP for evidence.

**Fix.** A lookup omits an undecided, unsealed call that is only a relay session until the nodes of both parts have published its time, or the earlier part is sealed. The sealer still sees both.
Hiding it in the API for as long as both are unsealed would have been simpler, but would have hidden a real second call for 45 s in place of 10.
Test: `RelaySessionIsASecondCallOnlyOnceTheProxyHasPublishedItsTime`.

**A test fault in the same run.** `test_upgrade.py` failed with a possible `node_down` gap of under 0.2 s in 3 of 78 early calls. Their 40 s window reached the last slice that proxy1 had published before the upgrade
stopped it, so the entry is the documented one. The check of the early calls was given no outage. It now gets the real ones, and until a mirror has published the stopped node's log, that node's unpublished 10 s.
It still requires equal digests, and now also no gap.
