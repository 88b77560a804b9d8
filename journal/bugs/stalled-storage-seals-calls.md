# Calls in progress were sealed while their sniffers could not store

**Found by** a model that reviewed [the argument for early seals](sealed-in-progress.md). 55 s after the stores became unreachable, every call was `sealed`
with `capture_lost`, although its sniffer was running and reached the index.

**Cause.** Coverage is published only once its packets are stored, so the index could not tell such a sniffer from a dead one.

**Fix.** A sniffer whose coverage lags by 20 s reports the range that it has captured and not stored, in its coverage row. A call without a known end waits while one of
its nodes reports such a range after the call's last evidence. Leg records need no store, so a call whose BYE falls into the stall is still sealed within 60 s.
Asking the sniffers instead would take a request per call and check, just when the cluster is overloaded.

The first version also sent reports that an unreachable index had delayed beyond the seal's timeout. In simulation seed 66, a lookup then answered `not_yet_sealed`
while slow disks wrote an earlier seal. Such a report now starts at the present.

**Test.** `StalledStorageTest`, and that seed.

**Cost.** A new kind of coverage entry, which release 0.3.0 counts for no call. A call that ends without a BYE during the stall, and whose media nodes all stall, is sealed
only after the stall.
