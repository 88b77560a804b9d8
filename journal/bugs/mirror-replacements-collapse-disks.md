# After a 20 s stall of a shared disk, nothing was stored again

**Found by** a model as tester, with twelve nodes that wrote 11 MB/s to a disk of 30 MB/s. They then sent 11 bytes per wire byte, and their copies grew to 11 GB in 85 s.

**Cause.** A write that the mirror had not synced after 2 s ended its session. The next session sent the whole backlog at once, which made its own writes time out.

**Fix.** A mirror answers after 1.4 s also without a sync, and keeps its session. Files are copied in rounds that are sized by their measured duration. A candidate with a slow disk refuses to be a successor,
and sessions that fail early have a backoff. See [bounded-recovery.md](../bounded-recovery.md).

**Test.** `MirrorBacklogTest`.

**Cost.** A mirror with a stalled disk holds up to 1 GiB in memory. Older files reach a new mirror at about half of the link's rate.
