# A call stayed sealed after its nodes showed that it continued

**Found by** a model that reviewed [the argument for early seals](sealed-in-progress.md). After a partition of over 55 s, every call of the
node was `sealed` for the rest of its duration, and its dump changed every 5 s. So was a call whose media resumed after a media timeout, and
one that a late link joined to a rejected attempt.

**Cause.** A seal was final when a sealer wrote it. But only a client that has seen a seal depends on it.

**Fix in 0.4.0,** since replaced by [unconfirmed seals](../unconfirmed-seals.md). A sealer marks its seal as tentative if no node saw the end, or if the call is unanswered and has gaps. A lookup or search writes the same
seal without the mark, on a quorum, before it answers `sealed`. If all seals are tentative and the call would not be due without them, a read writes
a withdrawal instead. A permanent seal outranks a withdrawal, so no client sees `not_yet_sealed` after `sealed`.

**Rejected.** Reopening every call would take a confirmed dump away. Leaving such calls to the first lookup would keep them in memory, and out of the
search tables. Ignoring the seal without a record would give the call its old `sealed_at` later, which precedes an answer `not_yet_sealed`.

**Test.** `UnconfirmedSealTest` and `SealRevocationTest`.

**Cost.** One index write in the first lookup of such a call. `sealed_calls_total` counts a withdrawn seal too. Earlier versions ignore both marks,
so their reads make the seal permanent.
