# A mirror's takeover waited for each node of the owner's failure domain

**Found by** the sniffer's fixer, a model, by reading for constants that assume a small failure domain, and then in a unit test.

**Cause.** Before a takeover, a mirror probes one other node to learn whether it is itself cut off. It took the first by name that
it did not suspect. If those had failed together with the owner, each cost one timeout: minutes for 133 machines, so the calls were
sealed without the owner's last seconds.

**Fix.** Nodes outside the owner's failure domain come first.

**Test.** `MirrorTest.PublishesTheLogOfANodeInALargeFailedDomain`.

**Cost.** None.
