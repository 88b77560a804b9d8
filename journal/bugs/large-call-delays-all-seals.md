# large-call-delays-all-seals

Found by a tester, a model. While one call with 8,000 legs was in progress, 63 of 70 other calls were sealed late. With 3,000 legs, none was. A call of 100 s with a new SSRC in every packet took 12 s to fetch, and delayed other seals to 57 s.

**Cause.** From reading: each ended child leg is due on all replicas, each batch of 128 evaluates the whole call every 30 s, and a round of the sealer waits for all its batches. Stream records have no bound, and `build_media_path` is superlinear in them.

**Open.** No fix was tried.
