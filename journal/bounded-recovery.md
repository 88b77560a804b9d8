# Recovery of the write path takes only spare capacity

## Problem

Two loops had a gain that grew with their backlog: fragments that were [repeated](bugs/fragment-retries-collapse-stores.md) because they waited, and mirrors that were
[replaced](bugs/mirror-replacements-collapse-disks.md) because they were slow. Both took a timeout for a failure, and answered it with more work. The simulator's disks and links had no rate, so no test could show either.

The figures are from local clusters with 200 calls, whose disks had a cgroup's write limit. Each is from one run.

## Choices

| Question | Options | Choice |
|---|---|---|
| How to tell a slow mirror from a dead one | A longer timeout with probes; an answer without a sync | The answer. The 2 s timeout stays, on which the confirmation of a restart depends, but measures only the link |
| How large a copy or a stripe of backlog may be | A fixed rate; a size from the measured duration | `AdaptiveSizeLimit`. Any fixed rate is too high for some disk, and one class serves copies, stripes and links |
| When to repeat a live fragment | Ask the encoder for its progress; repeat it at a low priority | The low priority. An encoder that is as busy as the first never writes it, and an idle one does so at once |
| What tells admission of an overload | The publish lag; the age of the oldest fragment; the write time per slice | The write time. The other two are as high after any outage |

## What failed

| Attempt | Result |
|---|---|
| Only the mirror's fix | The shared disk recovered, but the nodes sent 27 to 50 MB/s during and after the stall, mostly duplicate fragments. With both fixes they sent 7 MB/s in the stall |
| The failover time from the same encoder's previous delay | Encoders that share disks finish in any order. At 90% of the disks' rate, 3% of the fragments were duplicates; with the longest delay of any encoder, none |
| Live fragments expire after 20 s, as backlog does | At 1.5 times the capacity, the queue grows to 35 s before shedding takes effect. Expired fragments no longer met, and were stored twice: 20 of 100 calls had gaps, and the lag was 116 s at the end. With 50 s, none had, and it was 11 s |
| The call limit from the current number of calls | The report describes the calls of 15 s ago, so the limit rose with the calls, and the overload returned within 30 s |
| Output is deferred after 12 s, as before | Deferred output is no load, so admission reopened while the backlog grew. It now takes 12 s without progress |
| The median of three slices alone | After a step to 10 times the capacity, one slice takes 50 s, and nothing was reported in 95 s |

## Left

- Successors that are accepted during a recovery still copy their files, within the backoff. That was about a quarter of the writes after a stall of a shared disk.
- A holder still writes a piece whose append has timed out. Stripes shrink after the first such timeout.
- A replay stores the payloads that other nodes have already stored.
- The index's delay does not reach admission.
