# A leg with late HEP copies joined the next call on its relay port

Found by the engine tester, a model.

**Symptom.** The copies of an outgoing leg are 8 s late, and the next call has its relay port by then. That call's dump had the
leg.

**Cause.** The rule `relay_session` ignored the time in the copy.

**Fix.** A parent that began after that time must share a number with the leg.

**Test.** The split case `late-hep-leg-joins-next-call`.

**Cost.** None measured.
