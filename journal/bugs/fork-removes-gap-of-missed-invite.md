# A missed INVITE had no gap if another fork was captured first

- **Found by** a tester of the fixes, a model, as a variant of [retry-removes-gap-of-missed-invite](retry-removes-gap-of-missed-invite.md).
- **Symptom.** A sniffer missed an INVITE and its 183. The caller forked to another node seconds later, and then cancelled the first fork. The dump
  lacked the missed messages, with no gap.
- **Cause.** An outage that long before the first packet counted only on the node with the call's first message, and only if that message was no INVITE.
- **Fix.** It counts on every node that missed an INVITE to or from a host outside the cluster. `LegRecord.has_missed_invite` states that also if the
  node captured another fork's INVITE first. The 2 s before the first INVITE, which can hide a challenged attempt, now count on a gateway as on a proxy.
- **Test.** `ForkToAnotherNodeKeepsTheGapOfAMissedInvite` and the next two in `ManifestTest`, and `MissedStartTest.ResponseOfAnotherForkShowsItsMissedInvite`.
- **Cost.** A field in the record. Such a call has gaps for any outage of that node in the 5 minutes before it.
