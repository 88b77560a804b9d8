# A refusal that arrives after the seal widens the call's gaps (open)

- **Found by** the history tester, a model.
- **Symptom.** A relay at its call limit was cut off for 76 s. The calls that it shed were sealed with gaps of about 40 s. A later revision had a `shed` gap on
  every sniffer, from 5 minutes before the call. No loss was silent.
- **Cause.** A sealed call cannot become `not_captured`, so the refusal is a gap. Each node that learns of a refusal drops the call's packets and publishes
  no further links, and the record states neither which nodes learned of it nor when.
- **Considered, not built.** Limiting the gap to the relay would lose packets silently if a partial partition let the refusal reach a gateway or a B2BUA. A safe fix
  needs a record from each node with the time at which it began to drop the call.
- **Test.** `ManifestTest.LateRefusalGivesNoGapOnANodeThatCapturedTheCall` is the expected failure.
