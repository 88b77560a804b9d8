# A transaction over TLS of which HEP copies nothing has no gap

Found by the signaling fixer, a model.

**Symptom.** A sender omits or drops the copies of a whole transaction, as while it reconnects. The dump lacks it without a gap, unless a proxy forwards
it on a visible hop; see [partial-hep-no-gap](partial-hep-no-gap.md).

**Two executions with equal captures.** A gateway sends copies of an INVITE, its 200, the ACK, the caller's BYE and its 200.

1. The gateway also sends an INFO, and both its copies are dropped. The dump needs a gap.
2. It sends none. The dump is complete, and must have no gap.

**Fix.** TLS records decide, although other calls share the connection: a record that is larger than a keep-alive and has no copy gives a gap to every call between its
hosts. The two executions stay equal on a TLS port that is not captured.

**Test.** `test_transaction_without_any_copy_gives_a_gap`.
