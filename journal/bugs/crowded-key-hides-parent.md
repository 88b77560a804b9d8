# crowded-key-hides-parent

Found by a tester, a model. From the 33rd concurrent call between two numbers on, a B2BUA's outgoing leg was a call of its own, with no gap and no related call.

**Cause.** `LegIndex::find_leg_ids` returns nothing for a key with over 32 legs, and `ParentSearch` takes that for no candidate. Answered and ended legs count too. The other callers have the same limit.

**Fix.** If no other key proves a parent, the search scans a crowded key of numbers or of a named Call-ID. The 32 latest legs in progress are ordinary candidates, but prove nothing if there are earlier ones.
Each earlier one gets, once, a gap that is withdrawn when it gets a child. So a queue whose media links each call later stays exact, and the records do not grow with the square of the calls.

**Rejected.** A higher limit only moves the loss. A gap for the child alone leaves its parent silent. A gap for the whole node would end the exact dumps of a busy hotline.

**Tests.** `test_unlinked_legs_of_forty_calls_between_two_numbers_have_gaps` and `test_queue_of_eighty_calls_between_two_numbers_is_linked_or_has_gaps`.

**Cost.** Each such INVITE reads the outline of every leg with its numbers.

**Open.** An earlier leg with one linked child has no gap for a second child that stays unlinked.
