# A rejected BYE hid a later re-INVITE

Found by the signaling tester, a model.

**Symptom.** A BYE gets 407 and is not repeated. The other party then moves its media with a re-INVITE. 495 of 900 packets were
missing with no gap.

**Cause.** The BYE request ended the dialog, whatever its response.

**Fix.** After a rejected BYE, a request with SDP resumes the dialog. The rejection alone does not, because most parties hang up
anyway.

**Test.** The split case `rejected-bye-ends-dialog`.

**Cost.** None measured. A dialog that continues without such a request still counts as ended.
