# Unconfirmed seals

## Problem

Release 0.4.0 treated an inferred end as a fact once a client had seen the seal. A call that continued then stayed `sealed`, with a new revision
every 5 s, and after a silence also without a gap. Three tests expected those failures, and a live run showed the silent call.

No design seals every ended call within 60 s and never seals a live one. In each row, the index has equal inputs 60 s after t:

| Situation at t | One execution | The other |
|---|---|---|
| The media stops, and no BYE follows | Both phones lost power | Both are muted and send nothing, and resume at t + 70 s |
| All the call's nodes are cut off | The BYE passes at t + 1 s | The call continues |
| The only SIP node of a held call reboots | The BYE passes during the reboot | The call stays on hold |

The first execution needs `sealed` and the second `not_yet_sealed`, so the answer must state the doubt and be corrected later.

## Decision

`is_end_confirmed` is true only if a captured message ended every hop. Any other seal stores `assumed_end`, the last evidence that the call
was in progress. It is void when that evidence has advanced beyond both `assumed_end` and `sealed_at`. A read computes this from the records, so the
withdrawal record and the first lookup's write of a permanent seal are gone. A confirmed seal stores no additional byte.

Seals of earlier releases have no `assumed_end`, and stay final as those releases promised. Those that 0.4.0 marked as tentative count as unconfirmed.

## Options

These were compared by reasoning about the histories that clients can see. Only the chosen one was built.

| Option | Why not |
|---|---|
| Void a seal at any activity after `assumed_end` | A call that ended in a partition, before its seal, would become `not_yet_sealed` for up to 55 s although the seal was right |
| Compare only with `sealed_at` | Records with a time in the future, as after a step of cluster time, would void each new seal at once |
| Void a seal whenever the call would not be due without it, as 0.4.0 did | An open end advances with coverage, and a media timeout can move it back. The old seal would count again, with a `sealed_at` before an answer `not_yet_sealed` |
| Count only packets as activity | A silent held call would stay sealed after a partition, although its node then shows that no BYE passed |
| Count withheld packets | They can be those of the ports' next call |
| Give the next seal the time of the read | After a long partition, a call that every lookup reported as sealed would seem to have been sealed late |

## Limits

- A held call whose RTCP is withheld after a reboot stays sealed, unconfirmed and with gaps, until it resumes or ends.
- A call whose media nodes stay down is unsealed only by its next change of state.
- Each replica reads a call with an unconfirmed seal once more before it stops tracking it.

**Tests.** `UnconfirmedSealTest`, `SealRevocationTest`, `EndDecisionTest` and `EndConfirmationTest`.
