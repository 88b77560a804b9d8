# A leg that only a From tag joins to an answered call had its own dump

Found by the linking tester, a model.

**Symptom.** A B2BUA answers for an announcement, and then calls the callee with the caller's From tag. Each leg had a dump, with no gap.

**Cause.** A From tag matched only pending calls, because some devices have a constant one.

**Fix.** The one answered call with the tag is a candidate. A forwarded end links the legs, and both have gaps until then. Equal numbers do
not suffice, since a device with a constant tag can have those too. A first version kept the gaps for ever, which gave two to the unrelated calls of
`slow-hep-clock-merges-calls`. They are now withdrawn when the new leg outlasts the candidate.

**Test.** `test_from_tag_links_a_leg_that_follows_an_announcement` and `test_from_tag_of_an_answered_call_needs_a_forwarded_end`.

**Cost.** If a host originates a call with the constant tag of its only incoming call, and that new call ends first, both have gaps. In any legs that are
linked late, packets of different legs with the same microsecond can be in either order.
