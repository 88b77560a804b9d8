# shared-sequence-false-one-way

Found by the page tester, a model. A sender with one sequence counter for two SSRCs got `one_way_audio` and up to 76%
loss.

**Cause.** Loss was counted for each SSRC alone.

**Fix.** Packets of another SSRC between the same ports explain an interruption, and events explain single holes. A
stream with only events has no loss.

**Test.** `SequenceNumbersOfAnotherSsrcOnTheSamePortsAreNoLoss` and `SequenceNumbersOfEventsWithAnotherSsrcAreNoLoss` in
`tests/unit/findings`.

**Cost.** Loss in a stream with only events is not reported.
