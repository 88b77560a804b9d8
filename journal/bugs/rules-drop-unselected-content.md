# Rules drop audio and digits that they do not exclude

**Found by** testers (models), on live clusters.

**Symptom.**

- INFO digits beside a pause were masked outside its gap.
- A call that preceded the first rule lost its audio when it got another leg.
- A call that ended while paused also paused the next call with its Call-ID.
- A stale sender's packets on another call's gateway hid the audio of a whole slice on all nodes.
- `--with-related` cut a call's audio if a rule limited the related call.

**Cause.** Each decision had too wide a scope: the slice in place of the pause, the leg's start in place of the call's, the Call-ID in place of the call, and the slice of the whole manifest in place of the fragment or the call.

**Fix.** Digits are masked by packet. A further leg inherits the start of an unconfirmed call. Commands belong to the leg, and a new call with its identifiers ends a pause. `ReducedFragments` limits a doubt or a withheld block to its own fragment, and a rule or an expiry to its own call.

**Tests.** `PauseTest.InfoDigitsBesideThePauseStay`, `PauseEndsWithItsCallIfTheNextHasTheSameLegId`, `RecordingRuleTest.FurtherLegOfACallThatPrecedesTheFirstRuleKeepsThePayloads`, `StaleSenderRuleTest`, `MediaExpiryTest.DoubtOfOneNodeLeavesThePayloadsOfTheOthers` and `RuleOfARelatedCallLeavesThePayloads`.

**Cost.** A node that gets packets of a call that it never had asks their sender whether a rule applies, and stores them twice. If one does, it keeps only their headers.
