# late-leg-escapes-delete

Found by the store tester, a model. In 0.3.0, a child leg that was published after the deletion appeared as a call.

**Cause.** Only the legs known at the deletion got tombstones.

**Fix.** A read that meets a link to a deleted parent completes the deletion.

**Test.** `LateAliasAndChildAreErased` in `tests/unit/index`.

**Cost.** Tombstones name their neighbours. Speed was not measured.
