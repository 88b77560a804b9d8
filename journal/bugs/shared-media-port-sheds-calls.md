# shared-media-port-sheds-calls

Found by the models that reviewed release 0.3.0. With 300 calls/s on one media port, a gateway used 51
CPU-seconds and shed 9,087 calls.

**Cause.** The capture thread was overloaded by the calls that shared the port. The old code was replaced
without a profile.

**Fix.** The rebuilt attribution (`journal/attribution-by-elimination.md`). The same load takes 9 CPU-seconds
and sheds no call.

**Test.** `HundredsOfCallsOnOnePortAreExactBesideAnUnseenCall` in `tests/unit/correlate` checks the dumps. No
test checks the CPU time.

**Cost.** None known.
