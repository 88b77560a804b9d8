# retransmission-on-second-interface

Found by the clients tester, a model. `deduplicate` and the ladder dropped a retransmission that arrived on
another interface.

**Cause.** Any other interface was taken to show the same packet.

**Fix.** On one node and in one direction, that holds for 50 ms only.

**Test.** `TellsARetransmissionOnAnotherInterfaceFromAStackedInterface` and
`DeduplicationKeepsARetransmissionOnAnotherInterface` in `tests/unit/dump`.

**Cost.** Signaling that waits over 50 ms between two stacked interfaces looks retransmitted.
