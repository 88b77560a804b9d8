# A leg that started after its call's deletion was hidden, but not erased

**Found by** the operator tester, a model. The leg's Call-ID was in an index file 4 minutes after the deletion.

**Cause.** A tombstone erases only up to the call's last evidence. Later records are only hidden, because they may belong to a later call with
the same Call-ID and From tag whose INVITE is not indexed yet. Nothing ever settled that question. The link in the deleted leg's row, which has the
late leg's Call-ID, stayed too.

**Fix.** A sealer that meets hidden records reads the coverage of all sniffers. Once all have published the time of a record, no INVITE can
claim it any longer. The sealer then writes the tombstones of the late leg, and extends those of the deleted legs. Until then it retries every 10 s.

**Test.** `LateLegDeletionTest`. One case has a later call whose INVITE only a partitioned node saw, and checks that its child survives.

**Cost.** While a sniffer is down and not decommissioned, erasure waits, and a sealer with such records reads all coverage every 10 s.
A call that continues after its deletion can add one tombstone per sealer check.
