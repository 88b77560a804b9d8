# A link that waited for late HEP copies was never made

Found by the engine tester, a model.

**Symptom.** A B2BUA routes for 0.7 s, and the copies of its incoming leg are 1.5 s late. Each leg had a dump.

**Cause.** The fix of hep-stall-gives-leg-to-previous-call deferred the link, and the retry rejected a parent that was captured
after its child.

**Fix.** The retry and the gap use the time in the copy.

**Test.** The split case `late-hep-leaves-leg-unlinked`.

**Cost.** None measured.
