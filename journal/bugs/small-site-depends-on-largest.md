# A small site stored nothing without the largest site, and repair moved its chunks to a third

**Found by** a model that tested three sites with four, three and one store nodes.

**Cause.** A small site's pool was chosen from the registrations alone. Repair took the whole cluster's pool for any segment whose holders
were in two sites.

**Fix.** While fewer than three failure domains of the pool answer, senders and writers use the next site. One failed probe makes a node
probe the whole pool, because finding 30 dead nodes by failed writes would take minutes. A segment records its site, and whether it was written outside that
site's pool. Repair stays in the pool, and moves only such segments back: moving every misplaced chunk would migrate all data while sites are being named.

**Tests.** `StoreSiteTest.SmallSiteStoresWithoutTheLargestSite`, `ChunksReturnFromTheFallbackSite` and `RepairKeepsASmallSitesChunksOutOfAThirdSite`.

**Cost.** During the outage, a small site's calls are in a site that they otherwise never reach.

**Capture logs** had no mirror in such an outage, because the candidates were only the site's pool. They now continue with the fallback pools, which a sniffer uses only while its pool
has no reachable candidate (`SmallSiteMirrorTest`). A restart without a matching local log must hear from those nodes too.
