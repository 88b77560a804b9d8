# A short call became two if its HEP copies were late

Found by the signaling tester, a model.

**Symptom.** A proxy receives a call over TLS, and the call ends before the HEP copy of that INVITE is sent. `fetch` answered
`multiple_matches`.

**Cause.** An unknown INVITE transaction in an ended leg started another call.

**Fix.** A copy that was sent before the answer belongs to that call.

**Test.** The split case `late-hep-splits-short-call`.

**Cost.** 8 bytes per attempt.
