# A node stores a card number because another node had the pause

**Found by** testers (models), on live clusters, and a known issue.

**Symptom.** The pause was a header that a cut-off B2BUA did not forward, fell into a restart of a proxy with AF_PACKET, was in a late HEP copy, or was an RTP event that a relay converted to a tone.

**Cause.** A node with SIP trusted itself, and a relay trusted its most recent peer. Losses did not count, a command had the time of its copy, and RTP commands never left their node.

**Fix.** Every command is a selector, and a node needs the watermark of [each member of the call](../recording-evidence.md). A loss of a member counts as a pause until the next command.

**Tests.** `PausePropertyTest`, `PauseTest` and `PauseRangeTest`.

**Cost.** After a loss on one of its nodes, a call with commands has no audio until its next command.
