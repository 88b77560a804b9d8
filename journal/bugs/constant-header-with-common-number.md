# Two calls with a constant linking header and a common number are merged

Found by the signaling tester, a model. Open.

**Symptom.** A host has one incoming call with a constant `Cisco-Guid`, and originates another with that value and the same caller. One dump has both.

**Two executions with equal captures.** The host receives an INVITE from 555-0101 at 0 s, and sends one from 555-0101 to another number at 3 s, with the
same `Cisco-Guid`. That one is rejected at 7 s, and the first at 10 s.

1. The value is unique. The host is a B2BUA that tries a forwarding target, and plays a busy tone before it gives up. The call needs one dump.
2. The value is a constant. The host is a gateway, and a dialer behind it uses the same main number. The calls need two dumps.

The same holds without a common number if answers or ends coincide within 0.1 s.

**Why it does not fail closed.** Only separate dumps with gaps are right in both. That would split every call that an icid, Session-ID or Cisco-Guid
links, although their specifications make them unique. A constant that two calls in progress have is recognized, and links nothing.

**Test.** `test_constant_does_not_link_unrelated_calls_with_a_common_number`, an expected failure.
