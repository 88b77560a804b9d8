# A retry after a request in an early dialog was another call

- **Found by** a tester of the fixes, a model. The fix of [call-after-late-request](call-after-late-request.md) caused it.
- **Symptom.** A proxy's sniffer missed an INVITE, and saw an early UPDATE or INFO, the 503 and the retry. 4 of 4 lookups answered `multiple_matches`.
- **Cause.** The first request made the dialog count as established, so the retry started a new call.
- **Fix.** A setup message with a lower CSeq than that request shows that the dialog was early.
- **Test.** `MissedStartTest.RetryAfterARequestInAnEarlyDialogContinuesTheLeg`.
- **Cost.** 4 bytes per leg.
