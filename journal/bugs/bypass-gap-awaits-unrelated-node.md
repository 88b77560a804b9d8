# A bypassed node's gap waited for an unrelated node

**Symptom.** A gateway's address had moved to a dead standby, and a call's SIP to it was in no gap while the proxy still published its backlog.

**Cause.** The gap needed the coverage of all the call's nodes. Any other node's gap also counted as its explanation, even one that began after the call.

**Fix.** It needs only the bypassed node's coverage, and only a gap during the call explains it.

**Test.** Plan 711309, which failed once the checker required a gap on the moved node.
