# late-refusal-revives-deleted-call

- Found by the simulation, after the fix of `delete-erases-later-call` (seed 110500).
- Trigger: A partitioned gateway sheds a call. The call is sealed and deleted before the refusal arrives.
- Effect: A lookup answered `not_captured` for the deleted call.
- Cause: Any refusal with numbers counted as the start of another call, which ends the tombstone.
- Fix: A refusal whose INVITE precedes the end of the deletion is the deleted call's.
- Test: `tests/simulation/plans/refusal_arrives_after_deletion.110500.json`.
- Cost: none.
