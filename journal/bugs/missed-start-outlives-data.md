# missed-start-outlives-data

Found by the durability tester, a model. A call whose setup was missed was found after its first packets had expired.

**Cause.** It expired by its root leg's start, which was the BYE.

**Fix.** It expires by the earliest start of any leg.

**Test.** `CallWithoutItsInviteExpiresWithItsFirstLeg` in `tests/unit/index`.

**Cost.** None known. Speed was not measured.
