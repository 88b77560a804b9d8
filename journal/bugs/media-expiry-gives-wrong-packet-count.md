# Expired media was subtracted twice from `packet_count`

**Found by** the history tester, a model. After two relay restarts and the expiry of media, 29 of 167 manifests had too low a
count, mostly 0.

**Cause.** A takeover and the node itself can both store a version of a track. The count has one version, but expiry subtracted
each.

**Fix.** Expiry counts the distinct packets, with the function that the findings use.

**Test.** `ManifestTest.TwoVersionsOfAnExpiredTrackAreSubtractedOnce`.

**Cost.** None.
