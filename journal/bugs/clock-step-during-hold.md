# A standalone node stepped its clock during a call on hold

**Found by** the fleet tester, a model, as a variant of `forward-clock-step`. The held call was sealed while in progress. After a
media outage of 80 s, 1,380 of its 1,975 packets were missing, in a `state_lost` gap.

**Cause.** The node deferred the step while it had calls by the admission count, which omits a call 15 s after its last media.

**Fix.** It defers the step while it holds any leg.

**Test.** `WrongClockTest.StandaloneNodeDoesNotStepWhileTheMediaOfACallPauses`.

**Cost.** A call without a BYE defers a step for 4 hours.
