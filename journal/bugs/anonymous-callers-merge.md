# Two anonymous calls with a constant header were merged

Found by the review tester, a model.

**Symptom.** While a call from `anonymous` rings, the gateway originates an unrelated one from `anonymous`. Both have `X-CID:
trunk-0042`. One dump had both calls. The fix of anonymous-caller-splits-b2bua caused this.

**Cause.** `anonymous` counted as a common number for the whole ringing time.

**Fix.** It never does. Two anonymous legs are linked by an equal parent header only if one directly follows the other.

**Test.** The split case `anonymous-callers-merge`.

**Cost.** An anonymous call whose callee is rewritten after over 0.5 s gives two dumps with gaps, as one with both numbers
rewritten does.

**Replaced.** A forwarded outcome links nothing any more. Such legs need `link-header` or copied media (../link-evidence.md).
