# The space of a deleted kept call was never freed

**Found by** a model that reviewed release 0.3.0. The chunks of a permanent segment stayed after all its calls were deleted.

**Cause.** Nothing recorded which blocks of a permanent segment were still in use.

**Fix.** A reference count that misses one write would destroy a kept call, so the fix uses only positive evidence. A deletion lists its call's
blocks in the catalog, after its tombstones are on a quorum. An auditor empties the segment when the listed blocks fill all its stripes. Any lost
write then only leaves space in use. A permanent segment is closed after 5 idle seconds, so that it normally has one call.

The first version compared the list with a block count from the writer. A writer that failed left no count, and nor did release 0.3.0.

**Test.** `KeptSpaceTest`.

**Cost.** One segment for each separate `keep`, in place of one per node and 10 minutes, and a new kind of catalog entry. A permanent segment is
never wide, because the padding of a wide stripe can be as large as a block.

**Blocks without a record.** A `keep` that failed halfway left its copies, and so did the second of two concurrent ones. The first now lists them as deleted,
and a deletion lists the blocks of all its call's records.

**Still open.** The space stays if a crash or an index outage interrupts a `keep` between its blocks and its records (`NodeKnownIssueTest`), or a deletion
directly after its tombstones. Only the absence of a record shows that such a block is unused, and lost index rows look the same. An owner in each segment's
entry would be positive evidence of a deletion, but late records can divide a kept call into several that share its blocks, so one tombstone would not prove that no call needs them.
