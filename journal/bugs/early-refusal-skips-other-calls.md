# Early refusal skipped the messages of other calls

Found by a tester, a model, in three forms that lasted for minutes to hours after an overload.

| Symptom | Cause | Fix |
|---|---|---|
| An admitted call lacked an outgoing leg that only its answer links | Every sent INVITE without a parent was skipped for 5 minutes | Only a copied value or a named Call-ID of a refused call skips it. Any other gets a leg, with a gap until it is linked |
| An admitted call lacked its outgoing leg if a refused leg had had that Call-ID | A sent INVITE with a known Call-ID was skipped before any search for its parent | The search comes first. An offer is skipped only with the refused leg's tag, and an admitted leg with that tag has a gap |
| A device's next calls were neither captured nor listed | An equal Call-ID and From tag counted as a retransmission | So do only equal numbers too, and after a BYE only the same transaction |

**Tests.** `EarlyRefusalTest`: `LegThatOnlyItsAnswerLinksIsCapturedAfterTheOverload`, `AdmittedCallKeepsAChildWithTheCallIdOfARefusedOne`, `EachCallWithTheIdentifiersIsListedOrCaptured` and `RedialAfterTheByeOfARefusedCallIsCaptured`.

**Cost.** See [early refusal](../early-refusal.md#keeping-it).
