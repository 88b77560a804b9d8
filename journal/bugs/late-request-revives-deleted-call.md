# A late request after a reboot brought back a deleted call

**Found by** the second store tester, a model. A sniffer rebooted after a call's BYE, and the caller then sent another request in the
dialog. 7 of 7 deleted calls were listed again, and 7 of 7 others answered `multiple_matches`. The fix of
[deletion-erases-call-without-invite](deletion-erases-call-without-invite.md) caused it.

**Cause.** Any leg without an INVITE that followed a BYE and a loss of signaling counted as a new call. The records had no To tag.

**Fix.** An ended leg and its tombstone have the hashes of their dialogs' To tags. A leg that starts inside a dialog with one of them
continues that call. A response to an INVITE, an ACK, a PRACK or a CANCEL may belong to a new call's setup, so its tag is not compared.

**Tests.** `DeletionTest.RequestAfterASignalingLossIsAnotherCallOnlyWithAnotherToTag` and
`MissedStartTest.LateRequestHasTheTagHashOfItsEndedDialog`.

**Cost.** 7 bytes in the LegRecord of an ended leg. A new call that repeats the Call-ID and both tags, and whose whole setup was missed,
joins the previous call, or is erased with it. Records of 0.3.0 have no hashes, so a late request of such a call still counts as a new call.
