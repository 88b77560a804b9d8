# Lost index rows were not reported after a corrected clock step

**Found by** the operator tester, a model. 20 of 20 sealed calls were `not_found`, and status had no warning.

**Cause.** Positions of the change log stay in the future after a step back, and repair took them for times. The recorded loss
then had an empty range.

**Fix.** A peer reports the time of its last store beside the position. A loss whose start is still in the future covers all
earlier times, and every loss concerns a call from before the step.

**Test.** `RevertedStepTest.LossOfTwoIndexDisksIsStillReported`.

**Cost.** None.
