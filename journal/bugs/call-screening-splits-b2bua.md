# A B2BUA that forwards the answer late gave two dumps

Found by the engine tester, a model.

**Symptom.** An anonymous call with a unique `icid` goes to an extension, whose answer is forwarded after 3 s. Each leg had a
dump, with gaps.

**Cause.** The fix of b2bua-without-common-number required the answer within 0.5 s.

**Fix.** A generated value with a forwarded start and end needs only the answers in the right order.

**Test.** The split case `call-screening-splits-b2bua`.

**Cost.** None measured.

**Replaced.** A forwarded outcome links nothing any more. Such legs need `link-header` or copied media (../link-evidence.md).
