# A relay's address moved during a long partition of the proxy, and the new owner's media was lost

**Found by** the fixer of the sniffer, a model, in variants of an address move. All 4,000 packets on the new owner were missing, in a gap.

**Cause.** The proxy removed a binding 30 s after its end, before it could learn of the new owner. The new owner had never had a binding
from that proxy, so it could not tell that the proxy was silent, and discarded the media after a minute.

**Fix.** A sniffer whose requests all fail logs that as an engine input, and then keeps the ended bindings of answered calls. The
new owner of an address keeps unbound media for its first 5 minutes with it.

**Tests.** `AddressOwnership.NewOwnerKeepsItsMediaDuringALongPartitionOfTheProxy`, which failed with the proxy's half of the fix alone, and
`RetainedBindingsOfAnIsolatedProxySeparateCallsWithTheSamePorts`.

**Cost.** An isolated proxy fills up to half of its leg table with ended calls.

**Not covered.** Partitions of over 5 minutes, the early media of unanswered calls, and [a failed owner whose successor is cut off](move-to-partitioned-owner.md). They give gaps.
