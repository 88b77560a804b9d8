# Chunks were removed although no API node could read their object

Found by the tester of the operator's tools, a model.

**Symptom.** Two store nodes named another service with a bucket of the same name, or the API nodes had an outdated key. Segments moved, up to 30 of 30
calls could not be fetched, and the status had no alert.

**Cause.** Only the names of the buckets were compared. And a holder removed its chunk because the catalog named an object, even one that had disappeared.

**Fix.** Before the catalog names an object, up to 16 API nodes read its last byte. One must succeed and none may fail. Each pass repeats that for the
node's latest object. A failure raises the problem `objects_unreadable`, and the predecessor of such a node takes over its share. A holder removes its chunk
only once it or an API node has found the object. `objects_lost` is now a problem.

**Test.** `NothingMovesWhileAnApiNodeCannotReadTheObjects`, `ReaderThatLosesItsAccessIsReported`, `StoresWithAnotherServiceMoveNoSegmentIntoIt` and
`ChunksStayIfTheirObjectDisappearsBeforeTheirRemoval`.

**Cost.** Up to 16 requests of one byte per object and per pass, and one per chunk. Nothing moves until one API node is upgraded. Chunks that stay because
their object has disappeared are not served, because the catalog no longer names their holders.
