# A leg that is linked late is stored despite its parent's rule

**Found by** a tester (a model), on a live cluster.

**Symptom.** A B2BUA copied the excluded caller's audio to a leg without a common identifier. The callee was silent for 15 s, so nothing linked the legs, and that leg was stored.

**Cause.** Selectors passed only along links, and a link by media needs both directions.

**Fix.** A copy in one direction passes the selectors without linking. A leg whose unproved parent is selected waits for the link. Treating every parentless leg as doubtful was rejected: one excluded call would cost the audio of a dialer's calls on that node.

**Tests.** `UnlinkedLegTest`.

**Cost.** None measured. Audio that the B2BUA mixes or regenerates before a late link is still stored.
