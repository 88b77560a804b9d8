# After an outage, a message with an ended call's Call-ID and both tags can go to the wrong call (open)

**Found by** a developer, a model, as the remainder of [late-request-revives-deleted-call](late-request-revives-deleted-call.md).

**Cause.** Such a message is either a late one of the ended call, or the first captured one of a new call between devices with constant
identifiers. The index decides by its method, and each choice is wrong for one of the two:

| First message | Counts as | Wrong result |
|---|---|---|
| ACK, PRACK, CANCEL or INVITE response | A new call | A late message is listed as a call, even if its call was deleted |
| Another request | The ended call | A new call joins the ended one, and `delete` erases both |

**Not fixed.** Comparing the To tag of setup messages too was considered and rejected without a trial. It would hide the late ACK, but erase a
new call of which only the INVITE was missed, and an erasure cannot be undone. Comparing Via branches was not tried.

**Test.** `RepeatedDialogKnownIssueTest` has both expected failures.
