# held-leg-hides-one-way-audio

Found by the page tester, a model. While an SBC holds one leg and bridges the caller to another, one-way audio gets no
finding.

**Cause.** Any leg's hold ends the talk time of the whole call.

**Fix.** Open, and not attempted.

**Test.** `KnownIssueHeldLegHidesOneWayAudioOfOtherLegs` in `tests/unit/findings` is an expected failure.
