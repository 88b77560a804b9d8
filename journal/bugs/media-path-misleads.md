# The media path paired, rated or marked the wrong hop

**Found by** the models that reviewed release 0.3.0. With equal SSRCs, hops were paired wrongly. A hop that lost every packet had
0.0% loss. For `media_not_forwarded`, the diagram marked the caller's hop.

**Cause.** An SSRC and ports do not identify a hop. Sequence numbers show no loss if no packet arrives. A hop had one flag for all
faults.

**Fix.** Opposite hops are not joined. Packets that are sent and not delivered count as lost. `is_not_forwarded` marks the relay.

**Test.** `DoesNotJoinOppositeHopsWithEqualSsrcAndPorts` and `HopWithoutAnyArrivalHasTotalLoss` in `tests/unit/findings`, and
`test_diagram_marks_the_relay_that_does_not_forward` in `tests/integration/test_page.py`.
