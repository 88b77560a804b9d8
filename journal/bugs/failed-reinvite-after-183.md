# A re-INVITE that failed after a 183 lost the later media

Found by the signaling tester, a model.

**Symptom.** A re-INVITE with new ports gets 183 with SDP and then 487. The parties return to their previous ports with new
streams. 795 of 1,396 packets were missing with no gap.

**Cause.** The provisional answer replaced both parties' media, and the failure did not undo that.

**Fix.** The failure restores the media from before the provisional answer.

**Test.** The split case `failed-reinvite-after-183`.

**Cost.** A copy of both descriptions while such a re-INVITE is pending.
