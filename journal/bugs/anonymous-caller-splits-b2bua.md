# An anonymous call through a B2BUA became two calls

Found by the second signaling tester, a model.

**Symptom.** A B2BUA routes a call from `anonymous` to an extension. Both legs have a unique `X-CID`. The call had two dumps with
gaps. The fix of constant-header-same-callee caused this.

**Cause.** `anonymous` no longer counted as a common number, and the legs had no other.

**Fix.** See anonymous-callers-merge, which replaced the first fix.

**Test.** The split case `anonymous-caller-splits-b2bua`.

**Cost.** None measured.
