# Markers of unsealed legs stayed until a restart

**Cause.** A marker changed only when its row was stored. If the sealer finished a leg afterwards without a write, as for a late record or a keep during an outage, the marker stayed in memory and on disk.

**Fix.** Once a minute, a replica removes the markers of the legs that are no longer unsealed.

**Test.** `UnsealedMarkerTest`.
