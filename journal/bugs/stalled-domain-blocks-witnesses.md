# Stalled disks in one large domain stopped seals and lookups

**Found by** the fleet tester, a model. With 67 of 76 nodes stalled in one domain, 24 of 38 calls could not be fetched within 5 s.

**Cause.** A write asked witnesses in the order of their names, one every 50 ms, and all of the first 60 were in that domain.

**Fix.** The failure domains take turns.

**Test.** `WitnessTest.WriteFindsOneOutsideALargeDomainWithStalledDisks`.

**Cost.** None.
