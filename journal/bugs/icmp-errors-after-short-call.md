# icmp-errors-after-short-call

- Found by the carrier test, on the unreleased 0.4.0 (seed 3515, call 2425).
- Trigger: A call lasts 0.8 s, and its caller sends for 8 s after the BYE to a closed port.
- Effect: False `one_way_audio` and `icmp_unreachable`.
- Cause: Errors for 90% of a stream's packets marked the whole talk time, although all of them followed it.
- Fix: That rule does not apply if the first error comes at the teardown.
- Test: `test_carrier_recordings.py`, with `icmp-errors-after-short-call`.
- Cost: none.
