# A deletion erased the next call if its INVITE was missed

**Found by** a developer, a model, with a script of the last tester. A sniffer rebooted while a call began with the Call-ID and
From tag of a sealed call. Its 500 packets joined that call's dump. If that call was deleted, before or afterwards, they were
erased.

**Cause.** A leg whose start was missed always continued the previous use of its LegId.

**Fix.** It is another call if a BYE ended the previous one on every node, it starts over 37 s after that, and its node missed
signaling in between. Without such a loss it is a late request of the old dialog. A tombstone keeps the time of that end.

An answer to an INVITE that late needs no loss, because no dialog that has ended can give one.

**Test.** `DeletionTest.CallWithAMissedInviteAfterAnEndedCallSurvivesItsDeletion` and `MissedStartTest`.

**Cost.** One field each in LegRecord and DeletionRecord. A late request of an ended dialog that followed a capture loss was listed
as another call, until [the To tags were compared](late-request-revives-deleted-call.md).

A call without a BYE was [fixed later](missed-invite-after-call-without-bye.md).
