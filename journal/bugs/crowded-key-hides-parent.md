# crowded-key-hides-parent

Found by a tester, a model. From the 33rd concurrent call between two numbers on, a B2BUA's outgoing leg was a call of its own, with no gap and no related call.

**Cause.** `LegIndex::find_leg_ids` returns nothing for a key with over 32 legs, and `ParentSearch` takes that for no candidate. Answered and ended legs count too. The other callers have the same limit.

**Open.** No fix was tried. A gap for the child alone would leave its parent silent, so the index needs the legs that can still get a child. `test_unlinked_legs_of_forty_calls_between_two_numbers_have_gaps` is an expected failure.
