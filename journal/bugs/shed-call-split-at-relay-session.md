# A shed call was split at its failover's relay session

**Symptom.** A call answered `not_captured`, and later `not_yet_sealed`.

**Cause.** The index assigns a relay session to a call if the call's SIP continues to it. A shed call publishes no further SIP, so the session of its failover began a second call, which took the refusal along.

**Fix.** An undecided session within 40 s of a shed INVITE stays in that call. A shed call has no dump, so this adds no foreign packet.

**Test.** Seeds 1 and 51 of `difficult_calls` with `--overload`, which failed before.
