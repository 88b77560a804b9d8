# A leg that a constant header left unlinked was in no gap of its true parent

Found by the review tester, a model.

**Symptom.** A B2BUA adds a constant header to an outgoing INVITE, and only another call's incoming INVITE has it. That call had
the gap, and the true parent had none.

**Cause.** Only the legs with the constant were candidates.

**Fix.** A pending call with both numbers is a candidate too.

**Test.** `CallWithTheNumbersOfALegThatAConstantLeavesUnlinkedHasAGap`.

**Cost.** None measured.
