# A chain of 300 transfers answered differently by Call-ID

**Found by** a model that tested release 0.3.0. The first and last Call-ID gave 503, and the middle one the call.

**Cause.** A lookup followed links to a depth of 256 from the leg that it started with.

**Fix.** Only the number of legs is limited, which is the same from every leg.

**Test.** `ReplicationTest.EveryCallIdOfALongChainFindsTheSameCall`.

**Cost.** The lookup of that chain took 0.13 s.
