# A constant header and one common number linked the wrong calls

Found by the signaling tester, a model.

**Symptom.** A B2BUA puts a constant `X-CID` in its outgoing INVITEs, and an earlier incoming call to the same number has it too.
The earlier call's dump had 252 foreign packets.

**Cause.** The first rule that matched decided, although a later one named a pending call with both numbers. `anonymous` counted
as a common number.

**Fix.** A value that may be a constant yields to such a call. A withheld number corroborates nothing.

**Test.** The split case `constant-header-same-callee`.

**Cost.** None measured.
