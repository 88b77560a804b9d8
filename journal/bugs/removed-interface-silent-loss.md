# An interface that carried a call was taken for unused

**Found by** the engine tester, a model, as a regression of [missing-unused-interface](missing-unused-interface.md). After the
interface's removal, up to 1,690 of 1,985 packets were in no dump and no gap.

**Cause.** Packets in the unmatched ring, such as those of some tunnels, did not count as use. A paused node judged the interface
before it had read its backlog. And an interface that came and went between two polls was not noticed.

**Fix.** Every copied packet counts, also one that is read after the removal. So does the notification of a new link with that name,
and the loss of notifications. The time from the previous verification until the removal is always a loss.

**Tests.** `HookRecoveryTest.MissingInterfaceIsALossIfAnyUnreadPacketShowsItsUse` and
`HookRecoveryTest.UnusedInterfaceThatExistsOnlyBetweenTwoPollsIsALoss`.

**Cost.** Unrelated UDP makes an interface count as used.
