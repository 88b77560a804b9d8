# A store node of release 0.3.0 would delete a chunk's copy

**Found by** a model that read the code. It was not reproduced on the programs.

**Cause.** Release 0.3.0 ignores `Segment.copies`, and takes such a chunk for an orphan. A replaced holder may have the only
further stripes.

**Fix.** An unreachable holder of 0.3.0 is not replaced while the segment's size is in doubt, and new copies go only to upgraded
nodes.

**Test.** `StoreRecoveryTest.HolderOfThePreviousReleaseIsNotReplacedWhileItMayHaveMoreStripes`.

**Cost.** That chunk's repair waits until its holder returns or is decommissioned.
