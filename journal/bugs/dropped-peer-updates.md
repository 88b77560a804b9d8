# Dropped peer updates and topology changes left no trace

**Found by** a reviewer, a model, by reading.

**Cause.** A receiver took the next update's watermark as proof of all earlier bindings. `set_topology` was not in the
capture log, so a replay could differ.

**Fix.** Each update names the previous watermark, so a drop leaves a hole in the evidence coverage. Topology changes are
logged.

**Test.** `DroppedUpdatesDoNotConfirmABinding` in `tests/unit/correlate/missing_evidence_test.cpp`, and
`AddressOwnership.ReplayRepeatsChangeOfTopology`.

**Cost.** Streams that depend on the hole are withheld.
