# deleted-id-resolves-to-other-call

Found by the clients tester, a model. The id of a deleted or expired call fetched and deleted another call with its Call-ID and
From tag.

**Cause.** An id matched by the leg's scope, which grows when a neighbouring call's records are gone.

**Fix.** The id's time must also lie among the call's records, and scopes stop at tombstones.

**Test.** `IdOfADeletedCallNamesNoOtherCall` in `tests/unit/index`.

**Cost.** One more pass over a call's records. Speed was not measured.
