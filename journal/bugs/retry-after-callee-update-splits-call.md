# A retry after a callee's early UPDATE was another call

- **Found by** a tester of the fixes, a model.
- **Symptom.** A proxy's sniffer missed an INVITE, and saw the callee's UPDATE, the failure and the retry. The lookup answered `multiple_matches`.
- **Cause.** The node took the callee for the caller, and the failure for that of a re-INVITE. The retry had another LegId.
- **Fix.** The failure ends that leg and opens the one with the caller's tag. The index joins the two, with the caller's as the root.
- **Test.** `MissedSignalingTest.RetryAfterAnEarlyUpdateOfTheCallee`.
- **Cost.** None.
