# late-leg-of-deleted-call

Found by the index tester, a model. A parent leg that was published after the deletion appeared as a call.

**Cause.** Only late children and aliases were erased.

**Fix.** A tombstone says that its leg was the root, and an unsealed parent of that leg is erased.

**Test.** `LateParentOfADeletedCallIsDeleted` in `tests/unit/index`.

**Cost.** One field in DeletionRecord. Speed was not measured.
