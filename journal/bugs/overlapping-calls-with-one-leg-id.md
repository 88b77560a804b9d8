# Two overlapping calls with one Call-ID and From tag were merged

**Found by** the connectors tester, a model. The second call had other numbers and began 4 s after the answer of the first. Both were one dump without a gap.

**Cause.** A further INVITE within 32 s of the answer counted as a fork.

**Fix.** The rules that separate calls after missed signaling also start a new call here.

**Test.** `test_overlapping_calls_with_other_numbers_stay_apart`. A second call that begins while the first still rings was not tried.

**Cost.** None known.
