# Timestamps are off by over 10 ms in the simulation

Open, and possibly a defect of the simulator.

**Symptom.** With `capture_gateways: false` and no fault, seed 1 reports `wrong_timestamp` by 10.001 to 10.007 ms.

**Evidence.** The checker allows 10 ms and half of `clock_spread_ms`, but a simulated index node's clock is off by up to 30 ms whatever that value is.
The plan passes with `clock_spread_ms: 80`, with captured gateways, or with 6 s of traffic instead of 10 s. The source of the error is not traced.

**Test.** `test_timestamps_are_within_10_ms_without_a_clock_spread`.
