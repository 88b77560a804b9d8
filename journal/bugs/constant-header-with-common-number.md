# Two calls with a constant linking header and a common number were merged

Found by the signaling tester, a model. Open for the first two calls with a constant.

**Symptom.** A host has one incoming call with a constant `Cisco-Guid`, and originates another with that value and the same caller. One dump had both.

**Cause.** One common number counted as proof, and a constant was recognized only while two calls in progress had it.

**Fix.** `LinkValueHistory` remembers the last 16,384 values. One that an earlier call had needs both numbers, or one and a forwarded outcome. For a new
value, one number suffices only after another value of its rule has linked legs on the node. Requiring the outcome always would have split every
call that an icid links across a menu or a queue.

**Two executions with equal captures.** A node's first INVITE arrives at 0 s. It sends one with the same `Cisco-Guid` and other numbers at 0.02 s,
which is rejected at 5 s, and rejects the first at 5.02 s.

1. The host is a B2BUA that rewrites both numbers. The call needs one dump.
2. The host is a gateway with a constant, and the calls coincide. They need two dumps.

**Test.** test_split_constants.py. One expected failure is the second execution, and the other is the cost.

**Cost.** Until a value of its kind has linked a call on the node, a leg with one rewritten number is linked at its answer or end, and stays separate with
gaps if neither is forwarded. The history takes up to 2 MB.
