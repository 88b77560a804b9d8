# short-call-merges-with-next

Found by a tester, a model. Two calls that were answered on the same ports within 100 ms became one dump, if the relay saw the control of only one.

**Cause.** A rule for a B2BUA whose sniffer is down linked a session and a reported answer with equal addresses at once. At that moment the relay had neither the end of the first call nor the
controller's report of the second, which are sent every 100 ms.

**Fix.** The rule applies 500 ms later, if both bindings are still open and no node has reported that port for the session's own leg.

**Test.** `test_calls_answered_on_the_same_ports_within_100_ms_are_separate`.

**Cost.** While a B2BUA's sniffer is down, its calls of under 500 ms stay two calls, each with the outage's gap.
