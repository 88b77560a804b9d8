# A leg that began in an early dialog never ended

- **Found by** a tester of the fixes, a model. The fix of [retry-after-early-update-splits-call](retry-after-early-update-splits-call.md) caused it.
- **Symptom.** A proxy's sniffer missed an INVITE, and saw an early UPDATE, the failure, and a retry with its BYE. The next call with that Call-ID and From tag joined the leg.
- **Cause.** The UPDATE opened a dialog that counted as established, and nothing terminated it.
- **Fix.** A dialog that no INVITE transaction or BYE has shown is removed at the leg's first attempt.
- **Test.** `MissedSignalingTest.RetryAfterAnEarlyUpdateOfTheCaller`.
- **Cost.** None.
