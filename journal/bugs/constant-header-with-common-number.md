# Two calls with a constant linking header and a common number were merged

Found by the signaling tester, a model. Open for the first two calls with a constant.

**Symptom.** A host has one incoming call with a constant `Cisco-Guid`, and originates another with that value and the same caller. One dump had both.

**Cause.** One common number counted as proof, and a constant was recognized only while two calls in progress had it.

**Fix.** `LinkValueHistory` remembers the last 16,384 values. One that an earlier call had needs both numbers, or one and a forwarded outcome. For a new
value, one number suffices if the node has seen other values of its rule, or if it is generated and either an icid, a Session-ID or forwarded within 0.5 s.
A first version required that another value had linked a call. The linking tester, a model, showed that this split plain calls with a busy tone or a menu,
whose captures equal those of a first pair with a constant.

**Two executions with equal captures.** A node's first INVITE arrives at 0 s. It sends one with the same `Cisco-Guid` and other numbers at 0.02 s,
which is rejected at 5 s, and rejects the first at 5.02 s.

1. The host is a B2BUA that rewrites both numbers. The call needs one dump.
2. The host is a gateway with a constant, and the calls coincide. They need two dumps.

**Test.** test_split_constants.py. Its expected failures are the first pairs that still merge, a pair after an earlier call of the same caller,
which counts as an attempt, and the cost.

**Cost.** With the first Cisco-Guid, header value or From tag of a node, a late leg with one rewritten number is linked at its answer or end, and stays separate with
gaps if neither is forwarded. The history takes up to 2 MB.
