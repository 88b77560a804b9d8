# A node of release 0.3.0 omitted packets of a new node's call

**Found by** a tester of the unreleased work, a model, during a rolling upgrade. Its reproducer was lost, and 692 generated calls
without faults did not show it.

**Cause.** By reading: release 0.3.0 takes only the longest part of a divided track, and ignores the new fields that widen a gap,
add a node or separate a shed call.

**Fix.** An upgraded replica refuses such rows to a node of 0.3.0, which then answers `unavailable`. The repair of an old replica
cannot be told from a lookup, so the refusal starts when the last index node is upgraded. In the documented order, that is before
the first sniffer. If index nodes are sniffers too, clients must use upgraded nodes until then.

**Test.** `PreviousReleaseTest.GetsNoRowWhosePacketsOrGapsItWouldOmit`.

**Cost.** A node of 0.3.0 answers `unavailable` for those calls, and for a search page that has one.
