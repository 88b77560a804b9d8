# authority-checked-once

Found by testers, which are models. A revoked token erased a call 31 s later. A revocation missed a `callcap login` that was being approved. A revoked or expired token read `/metrics` on a node
that was cut off. Sign-out left a session valid for 12 hours.

**Cause.** A token was checked once, before a wait for the final seal. An approved session was a copy that did not depend on its approver. The scrapers' cache was checked only by scrapes. The page only forgot its token.

**Fix.** Every action writes an audit entry first, and that now authenticates a request again if it is over 200 ms old. An approved session names its sign-in, and is valid only while that is. Cached scrapers
expire, and are verified every 2 s. The page ends the person's sessions with `DELETE /v1/login/session`. Reading the audit log is audited.

**Test.** `DeletionThatWaitsForTheFinalSealEndsWithItsToken` and `TokenStoreTest` in `tests/unit/api`, and `test_sign_out_ends_all_sessions_of_the_person`.

**Cost.** One more catalog read for a slow request, and for each request of `callcap login`'s session. A token that is revoked within 2 s before a node is cut off still reads that node's metrics.
