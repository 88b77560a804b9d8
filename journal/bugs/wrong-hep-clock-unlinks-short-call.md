# Late HEP copies with a wrong clock left a short leg unlinked

Found by the engine tester's random calls, a model's.

**Symptom.** A B2BUA's call or failed attempt ends before the copy of its other leg's INVITE arrives, and the sender's clock is wrong. Each leg had a
dump, with no gap.

**Cause.** An ended leg was linked only if the copy's timestamp was inside its lifetime.

**Fix.** Within 30 s, the timestamp no longer excludes a leg. A child that names a Call-ID with one use is linked. With a reused Call-ID, or a
generated value and equal numbers, the legs need a forwarded outcome, and have gaps without one.

**Test.** `test_call_that_ends_before_its_copies_arrive_is_linked`.

**Cost.** None measured. Calls that reuse both Call-ID and From tag within one delay remain open: see
[late-hep-gives-offer-to-previous-call](late-hep-gives-offer-to-previous-call.md).
