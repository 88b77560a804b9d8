# replaces-leg-swaps-directions

Found by the page tester, a model. After a pickup with `Replaces`, the new party was on the caller's channel, and its
one-way audio had no finding.

**Cause.** As in [click-to-dial-loses-a-party](click-to-dial-loses-a-party.md): the new party is the caller of its own
leg.

**Fix.** A leg with `Replaces` is reversed if its INVITE goes to the caller of the replaced leg.

**Test.** `PartyThatReplacesTheCalleeIsTheCallee` in `tests/unit/findings`.

**Cost.** None.
