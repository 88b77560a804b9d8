# Timestamps are off by over 10 ms in the simulation

**Symptom.** With `capture_gateways: false` and no fault, seed 1 reports `wrong_timestamp` by 10.001 to 10.007 ms.

**Cause.** The plan was wrong. Cluster time follows the index nodes, whose simulated clocks were off by up to 30 ms even without `clock_spread_ms`, while the checker allows 10 ms. A sniffer moves towards them by 1 ms per second, and so passes that limit after 10 s.

**Fix.** The plan sets `max_server_clock_error_seconds` to 0. Other plans and the checker are unchanged.

**Test.** `test_timestamps_are_within_10_ms_without_a_clock_spread`.
