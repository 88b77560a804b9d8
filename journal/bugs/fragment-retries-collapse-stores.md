# After one relay's partition, every call had gaps for as long as calls arrived

**Found by** a model as tester, on store nodes with three times the disk rate that they needed. 125 s after a partition of 45 s, all sniffers were about 2 minutes behind.

**Cause.** A replay submitted 256 MiB to the queue of the live fragments. Those then missed their failover time and were sent to further encoders, which wrote every copy, also after its sender had given up.
Senders avoided different encoders, so that shared payloads were stored twice.

**Fix.** Replayed, late and possibly duplicate fragments are backlog, with a lower priority and a window. Requests have a timeout. An encoder is avoided only if another proves faster. See [bounded-recovery.md](../bounded-recovery.md).

**Test.** `StoreBacklogTest`, on simulated disks and links with a finite rate.

**Cost.** A reachable encoder that stores nothing is left up to 3.5 s later, if acknowledgements were already slow. A replay opens with a window of 64 KiB.
