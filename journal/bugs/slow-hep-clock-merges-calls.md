# A slow HEP clock merged two calls

Found by the second signaling tester, a model.

**Symptom.** A gateway answers a call, and 1.5 s later originates another with the same constant From tag and caller. Its HEP
timestamps are 3 s slow. One dump had both calls. The fix of late-hep-unlinks-b2bua caused this.

**Cause.** The answered call seemed to be pending at the time in the copy.

**Fix.** That time counts only if both numbers are equal, and never makes a second INVITE on an answered hop part of the first
call.

**Test.** The split case `slow-hep-clock-merges-calls`.

**Cost.** Late copies again leave the legs of a B2BUA apart if it rewrites a number and only a weak rule links them.
