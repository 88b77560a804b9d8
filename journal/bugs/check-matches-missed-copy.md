# The checker reported a correct order as wrong

**Found by** a simulation sweep, seed 7015859. A 180 Ringing seemed to be out of order on its B2BUA.

**Cause.** The check was wrong. The B2BUA sent the same bytes for each of two forks, 0.1 s apart, and a blackout hid the first copy. The checker
matched the captured copy with the earliest one within its clock tolerance.

**Fix.** Among equal messages within the tolerance, it prefers one that follows the machine's previous message. The other copy must still be in a gap,
and a dump that has both copies in the wrong order still fails.

**Test.** The plan `equal_ringing_follows_a_missed_one`.

**Cost.** None in the product.
