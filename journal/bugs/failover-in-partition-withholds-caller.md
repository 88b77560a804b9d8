# A failover during a proxy's partition withheld the caller's media for the whole call

**Found by** a developer, a model, in the gaps that remained after [the fix for long partitions](proxy-partition-loses-early-media.md).
The caller sent early media through a relay, and the call failed over to another gateway while its proxy was cut off.

**Cause.** The second gateway's binding starts its call after the first one's has ended, which the relay takes for a reuse of the
Call-ID. The proxy's delayed bindings inherited that reuse time. The relay's two ports then belonged to different calls, so the
forwarded stream stayed ambiguous between two candidates with one leg.

**Fix.** A binding inherits no reuse time from after its call's start if its sender's coverage has no hole since that start.
HEP copies can be lost without a hole, so their bindings still inherit it.

**Test.** `DelayedSetupTest.CallersEarlyMediaContinuesThroughAFailoverDuringAPartitionOfTheProxy`.

**Cost.** None known.
