# silent-node-hides-next-call

- Trigger: A call ends, and within 2 s a node whose sniffer is silent sets up the next call on the same addresses. That call has one short stream, and the port's node sees none of its signaling.
- Effect: The first call gets the stream, with no gap.
- Cause: The port's node excluded an unknown call from its own history. It did not wait for a node that had had no call, had only carried media or was in another site, nor for any node if it had read
  all its signaling itself. The first and the last were regressions against 0.4.0, and the first also gave a call without a BYE the whole media of the next one.
- Two executions: The first call's party sends four packets 0.5 s after its BYE, while an idle gateway is down. Or that machine has begun to forward SIP, and they are its first call's.
- Fix: Both executions give a gap. See [the scope of a failure](../failure-scope.md#history-is-no-evidence-of-a-free-port).
- Test: `SilentWitnessTest`, `CallWithoutByeDoesNotGetTheFirstCallOfASilentStandbyProxy`
