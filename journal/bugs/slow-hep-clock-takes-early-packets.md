# A slow HEP clock gave a call's first packets to the next call

Found by the review tester, a model.

**Symptom.** HEP timestamps are 10 s slow. Calls ring for 2 s, and the second reuses both ports 5 s after the first call's BYE. 96
packets of the first call were in the second call's dump.

**Cause.** They began between the second call's back-dated INVITE and answer, and so looked like its media before SDP.

**Fix.** The time in which the holder depends on the HEP clock begins with the call.

**Test.** The split case `slow-hep-clock-takes-early-packets`.

**Cost.** As in slow-hep-clock-takes-previous-call.
