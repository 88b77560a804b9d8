# A call with a missed INVITE joins the previous call without a BYE (open)

**Found by** a developer, a model, as the remainder of [deletion-erases-call-without-invite](deletion-erases-call-without-invite.md).
Two calls with one Call-ID and From tag count as one, and `delete` erases both.

**Cause.** A leg publishes its To tags only once it has ended, and `follows_ended_dialog` requires a BYE. By reading, a sniffer that still
has the first leg also adds the second call to it as another dialog.

**Not fixed,** for lack of time. A fix was designed, but not built:

- Publish the To tags from the answer on, and that of a first message that may belong to the setup.
- Over 64 s after the answer, no fork can start a dialog. After a loss of signaling, an unknown To tag then starts a new call, both in
  `select_call_of_message` and in the index. A tombstone needs that time.

**Test.** `DeletionTest.KnownIssueCallWithAMissedInviteIsErasedWithACallWithoutABye` is the expected failure.
