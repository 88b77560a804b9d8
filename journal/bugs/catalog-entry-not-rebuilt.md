# Calls were unreadable without their segment's catalog entry, although all chunks existed

**Found by** the operator tester, a model. One damaged table block of a standalone node is enough.

**Cause.** Only the catalog had a segment's holders and its number of data chunks.

**Fix.** A holder whose chunk has no entry reads the first 32 bytes of the segment's chunks from all store nodes. The number of
data chunks is the lowest with which the erasure code predicts one of these samples from the others. The holder stores an open
entry of version 0, so that a restored entry replaces it, and an auditor recovers the size. Adding the layout to the chunk files
would not have helped existing data.

**Test.** `StoreRepairTest.RebuildsLostCatalogEntriesFromTheChunks`, for 1 to 12 nodes.

**Cost.** Up to 50 requests per second and holder while entries are missing. In a cluster, it needs one more chunk than a read
does.
