# A rejected request with a low CSeq hid the answer of a re-INVITE

Found by the engine tester, a model.

**Symptom.** A delayed UPDATE arrives during a later re-INVITE and gets 500. The media that the re-INVITE moved was missing with
no gap.

**Cause.** The fix of reinvite-with-lower-cseq took the UPDATE for a restart of the CSeq.

**Fix.** While another transaction is pending, such a request counts only once it is accepted.

**Test.** The split case `reordered-request-loses-media`.

**Cost.** None measured.
