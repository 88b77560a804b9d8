# delete-erases-calls-for-4-hours

Found by the durability tester, a model. Deleting a shed or `capture_lost` call erased later calls with its Call-ID and From tag.

**Cause.** The tombstone of a call without an end was 4 hours longer.

**Fix.** It ends at the call's last evidence.

**Test.** `DeletionOfACallWithoutAnEndSparesLaterCalls` in `tests/unit/index`.

**Cost.** As in [delete-erases-later-call](delete-erases-later-call.md). Speed was not measured.
