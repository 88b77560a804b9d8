# With HEP, a second relay session ended the caller's leg

Found by the engine tester, a model.

**Symptom.** A B2BUA keeps the caller, deletes its relay session and opens another. The later media was missing.

**Cause.** The fix of late-hep-gives-offer-to-previous-call took that offer for the next call.

**Fix.** Without a BYE, that applies only to a leg without children that is known from visibly late copies.

**Test.** The split case `second-relay-session-ends-call`.

**Cost.** None measured.
