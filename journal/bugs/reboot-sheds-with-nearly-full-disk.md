# The outage of one store node shed all calls while another had 5.5% of its disk free

**Found by** the second operator tester, a model. The fix of [dead-domain-counts-as-space](dead-domain-counts-as-space.md) caused
it.

**Cause.** After 20 s without an answer, only the domains with over 1/16 free counted, although a disk accepts stripes down to
1/32.

**Fix.** If only an outage makes the pool full, a disk counts until it has 3/64 free. The rest of the reserve is for admitted
calls.

**Test.** `StoreStallTest.SpaceOfADeadDomainDoesNotPreventShedding`.

**Cost.** During an outage, admitted calls have half the reserve.
