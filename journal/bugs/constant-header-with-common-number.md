# Two calls with a constant linking header and a common number were merged

Found by the signaling tester, a model.

**Symptom.** A host has one incoming call with a constant `Cisco-Guid`, and originates another with that value and the same caller. One dump had both.

**Cause.** One common number counted as proof, and a constant was recognized only while two calls in progress had it.

**Fix.** A copied value needs both numbers, unless `link-header` declares it unique (../link-evidence.md). An earlier fix accepted one number for values that looked
generated, or a forwarded outcome. It still merged the first two calls with a constant, whose captures equal those of one call.

**Two executions with equal captures.** A node's first INVITE arrives at 0 s. It sends one with the same `Cisco-Guid` and other numbers at 0.02 s,
which is rejected at 5 s, and rejects the first at 5.02 s.

1. The host is a B2BUA that rewrites both numbers. The call needs one dump.
2. The host is a gateway with a constant, and the calls coincide. They need two dumps.

Both now give two dumps with gaps that list each other in `related_calls`.

**Test.** test_split_constants.py.

**Cost.** Legs with a rewritten number and without copied media need the option.
