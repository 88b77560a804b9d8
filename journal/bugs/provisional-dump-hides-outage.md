# A provisional dump hid an outage, and early ones shared a revision

**Symptom.** With a relay's sniffer dead for 60 s, `fetch --provisional` had 2,958 of 14,790 packets and no gap. In a call's first seconds, one
revision gave different files.

**Cause.** The manifest listed only gaps before the call's newest fragment, so the failure of the node with the last packets stayed hidden.
Without a fragment it returned early, with no gaps and an empty revision, although the file's comment names the call and its legs.

**Fix.** Gaps are computed up to the last slice boundary that is 8 s old, whatever has arrived. A call in progress counts as running until that
boundary. Before, its gaps were computed as if it had ended at its last packet, which also gave `relay_outage` gaps on uninvolved nodes.
Every provisional manifest has a revision.

**Tests.** `ProvisionalTest`.
