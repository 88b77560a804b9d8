# A kept call whose rows were lost was `not_found` after one retention period

**Found by** a developer, a model, by reading.

**Cause.** A lookup reported lost rows only within the retention, and the lost rows were the only record of the `keep`.

**Fix.** `keep` writes a catalog entry for each Call-ID. The nodes that hold permanent chunks save these markers and write lost ones back. A lookup that finds no
call and no tombstone in a shard with lost rows of any age answers `unavailable` if the Call-ID has a marker.

**Rejected.** Answering `unavailable` while any permanent chunk exists would do so forever, for every mistyped Call-ID.

**Test.** `LostKeptCallTest`.

**Cost.** Each holder of a permanent chunk reads all markers every 10 minutes, and for 30 s after it gets such a chunk. A call that an earlier version kept has no
marker until `keep` is repeated. A deleted kept call whose tombstone is lost stays `unavailable`.
