# OpenSIPS's SIPREC leg and its branch deletion were other calls

Found by a tester, a model, with OpenSIPS 4.0.4. The call's dump lacked them, without a gap.

| Part | Cause | Fix |
|---|---|---|
| The SIPREC leg | Only its metadata names the call | A single `sipSessionID` in the first INVITE counts as a parent header |
| Its subscription on rtpengine | The command has the tag `1`, which began a session | A subscription with an unknown tag belongs to the only session with its Call-ID |
| rtpproxy's `D <Call-ID>-0` after a failed branch | It began a session too | Unless a loss can hide such a session, it is a command without an effect of the unanswered call with that Call-ID |

The standard's form of `sipSessionID`, a Session-ID, links nothing: such a recording session can outlast its call and record the next.

**Tests.** The recordings `opensips-siprec-rtpengine`, `opensips-siprec-rtpproxy` and `opensips-branch-delete-second-call`.

**Cost.** None.
