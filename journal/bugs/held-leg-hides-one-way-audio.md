# held-leg-hides-one-way-audio

Found by the page tester, a model. While an SBC holds one leg and bridges the caller to another, one-way audio gets no
finding.

**Cause.** Any leg's hold ends the talk time of the whole call.

**Fix.** Talk time includes every time at which `LegGraph` has a path of answered legs without a hold, also after the
first leg has ended. A held leg's hops neither cause nor refute a finding. A change of party starts a new talk period: a
test of this fix showed that a silent transfer target was not located.

**Test.** `HeldLegAndItsMusicDoNotHideOneWayAudioOfOtherLegs` and `SilenceAfterATransferIsLocatedAtTheNewParty` in
`tests/unit/findings`.

**Cost.** A party that is silent from a transfer on is reported after 10 s, as after a hold.
