# The space of a deleted kept call was never freed

**Found by** a model that reviewed release 0.3.0. The chunks of a permanent segment stayed after all its calls were deleted.

**Cause.** Nothing recorded which blocks of a permanent segment were still in use.

**Fix.** A reference count that misses one write would destroy a kept call, so the fix uses only positive evidence. The writer records the number of
blocks. A deletion lists its call's blocks in the catalog, after its tombstones are on a quorum. An auditor empties the segment when all blocks
are listed. Any lost write then only leaves space in use. A permanent segment is closed after 5 idle seconds, so that it normally has one call.

**Test.** `KeptSpaceTest`.

**Cost.** One segment for each separate `keep`, in place of one per node and 10 minutes. A field in `Segment`, and a new kind of catalog entry.

**Still open.** The space stays if the writer failed before it closed the segment (`NodeKnownIssueTest`), if a failed `keep` left
blocks that no record names, if the deleting node failed directly after the tombstones, or if release 0.3.0 wrote the segment.
