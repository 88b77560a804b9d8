# Other calls' TLS gave complete calls an `encrypted` gap

Found by the connectors tester, a model.

**Symptom.** A gateway takes calls from a proxy over both UDP and TLS, and the proxy sends HEP. Each UDP call that rang while the
gateway sent a TLS record had the gap.

**Cause.** Only the node's own HEP copies made its TLS readable.

**Fix.** The node with the copy tells the other end of the hop, which then ignores the records between them. Records to a host
without copies still give the gap, because they may be a second leg.

**Test.** `TlsRecordGivesNoGapIfTheOtherNodeHasHep`.

**Cost.** One small item for each copied request on such a hop. Release 0.3.0 ignores it.
