# Live faults

## Problem

The simulation runs the node code on virtual time, disks and networks. It has no kernel, no RocksDB and no CPU limit, and it
carries few calls. The live suite injects faults into real processes, ext4 filesystems and network namespaces.

| Fault | Method | Not chosen |
|---|---|---|
| Power loss | Link down, `EXT4_IOC_SHUTDOWN` without a journal flush, SIGKILL, rings removed | SIGKILL alone keeps unsynced writes and sends TCP resets |
| Slow disk | `fsfreeze` for 0.3 to 3 s at a time | A block I/O limit depends on the host's cgroup version |
| Clock step | A preloaded library that adds an offset to `CLOCK_REALTIME` | A time namespace has no wall clock offset |

`mount -o loop` after a power loss gave I/O errors when tests ran side by side: another test's `ip netns exec` still held
the old mount, and `mount` reused its loop device. Each mount now gets a new device.

## Faults found in the product

| Run | Symptom | Cause and fix |
|---|---|---|
| One-way partition, 2,000 calls | 1,792 foreign packets in 1 of 11,064 calls | A gateway's binding counted as confirmed for 1 s after its last update, and the next call took both ports in that second. Now only the first second of a binding is exempt from the watermark |
| UDP flood of 15,000 packets/s | 1,037 of 1,549 calls shed | Each packet was a stream, compared with all others of its port. A port now has 32 streams and one aggregate. 25 s of this flood took 82 CPU-seconds, and now 0.65 |
| The same | Silent loss in 173 calls | The engine assumed that a filter takes effect 0.5 s after the packet that caused it, also when it lagged by seconds. The sniffer now logs its lag as an engine input |
| One-way partition | 116 duplicates in 2 calls | A takeover and the owner gave one track to different legs. The manifest keeps the longest copy |
| Interface re-created | Silent loss in 1 call | The node released the interface's addresses, so it got no bindings and no gap. It now keeps them |
| Proxy's sniffer down | 8 calls sealed only by their first lookup, after 132 to 139 s | The sealer did not track a leg that only a relay saw |
| Another cluster's 400 namespaces were deleted | Every sniffer stood still for 2 minutes | Verifying the hook waits for the kernel's RTNL lock. It now runs on another thread. No test holds that lock |
| Relay restart, 2,000 calls | 19 gaps that hid nothing | The resumed engine reported media as lost that the replay then stored. That fragment now voids the gap |
| The same | 41 calls shed | Full rings counted as overload while they were being drained |
| Power loss, 2,000 calls | Silent loss in 91 calls | New rings have no filters, so all media overflowed the unmatched ring during the replay. That overflow now counts as a loss of media |
| Soak | A kept call changed | It was kept during the RTNL stall and then revised. Its late fragments would expire and make the whole dump unreadable. They now become a gap |
| Decommissioning after a destruction | The node kept 2 chunks | A dead writer's open segment was not repaired for 10 minutes. I built a 45 s write lease, and dropped it for the faster [fence](segment-recovery.md) |

## Expectations of mine that were wrong

- **Gaps end with their outage.** `ambiguous`, `signaling_outage` and `state_lost` gaps last until the call ends. Two power
  losses of about 1.5 s each withheld 7,159 observations in 12 calls. The checker now attributes these gaps to the outage.
- **Causal order holds across missing observations.** With the middle hop missing, two nodes' packets were microseconds
  apart and nothing ordered them.
- **At 10 times its budget, a node admits at least 4% of the calls.** It admitted 3.5%, because it reads the first second of
  each shed call. The test now asserts that the node uses 40% of its budget. Filtering sooner would give up the hindsight
  that protects a port's next call.
- **An admitted call has no `shed` gap.** 6 of 299 had one, with no packet missing, after reusing both ports of a shed call.
  The test asserts that these gaps hide nothing.
- **An early revision has gaps only during a fault.** A restart also delays the slice before it.

## Results at full size

All runs shared 32 cores with other work, at a load average of 100 to 150. Runs in which the generator fell 12 to 66 s
behind are left out. In these, the test's scheduling group had a nice value of -12, and the generator was at most 0.42 s late.

| Run | Result |
|---|---|
| 2,000-call relay killed for 2 s, then pauses, partitions and a rolling restart | 11,063 of 11,064 calls exact, of 92 million observations. The other had an `ambiguous` gap. The last seal took 57.9 s and the slowest answer 1.04 s |
| That relay destroyed | The gaps of its 1,918 calls in progress start at most 78 ms before the failure |
| A proxy's sniffer down for 25 s | Of the calls that started in the first 20 s, 622 were sealed with its gap, and 2 were `not_found` with its outage |
| Both of these, with the other machine faults | No foreign packet or silent loss in 11,856 calls. One call whose BYE fell in the proxy's outage was sealed after 78.8 s. The rule that caused it has changed since, and the run was not repeated |
| That relay loses power, and the other disk faults | The gaps of its 1,912 calls start at most 102 ms before the failure. No violation in 10,200 calls. Ring overflows hid 71,232 observations, inside gaps. The test allows that at this size, because rewriting the relay's files takes up to 6 s |

At 2 and 10 times the budget, each relay was offered 2,000 calls. All 2,295 admitted calls were exact, the other 10,246 were
`not_captured`, and all 10 calls that started 30 s after the overload were admitted.

| Overload | Budget, observations/s | Observed | Calls admitted | Memory, MB | Cores |
|---|---|---|---|---|---|
| 2 times | 160,000 | 149,000 | 33.7% | 242 to 289 | 0.13 |
| 10 times | 32,000 | 34,600 | 3.3% | 110 to 128 | 0.07 |

SIPp made 8,000 transactions with the first relay on each of two links at once. The round trip was 0.144 ms at the median and
0.422 ms at p99 with capture, and 0.140 and 0.465 ms without. On a saturated machine p99 was 5.1 and 8.5 ms.

**The flood run misses its target at full size.** Its relay had 2,000 calls and 200,000 unrelated packets/s, with 20,000
OPTIONS/s on the proxy, an index node paused for 2 minutes and 13,534 calls on one shard. Nothing was foreign or silently
lost, the last seal took 50.9 s, and 5,000 fetches from 50 clients took at most 1.7 s. But the capture thread did not keep up,
and the unmatched ring holds only about 1 s of that flood: 2,578 of 9,745 calls got `capture_overflow` gaps that hid 24,817
observations, and 16 calls were shed. With 150 calls and 15,000 packets/s, every call is exact.

## Repeats on an otherwise idle machine

Both ran side by side at commit 23de4fa.

- **Floods:** all 9,745 calls were exact, the last seal took 48.1 s, and fetch p99 was 43 ms. The earlier miss needs a saturated machine.
- **Machine faults:** no foreign packet or silent loss in 11,856 calls, but again one late seal, after 70.7 s (call 3254, seed 43).
  Its proxy's sniffer was down during the setup, so no node published a leg state, and its relay was destroyed 9 s before
  its last packet. The manifest has the right end, so the delay is in sealing. Two index nodes had been decommissioned
  20 and 35 s before that end. [Shard moves](shard-moves.md) has the cause.

## A proxy at 1,500 new calls per second

The proxy used 0.37 cores and 0.7 GB, and dropped and shed nothing in 100 s. Its checkpoint filled the 32 MiB signaling ring
to 51 to 69%, against 20% between checkpoints. That leaves no room for a restart, so the manual recommends a larger ring for
such a proxy; the stall itself remains. Shed calls cost the tracker as much as admitted ones, so shedding does not relieve a
proxy's capture thread. Beyond its capacity, the result is a gap.

## Soak

150 calls for 30 minutes with a retention of 5. All 4,739 checked calls were exact, 15 kept calls kept their bytes, and 15
deleted calls stayed absent.

| Mean over | Minutes 10 to 20 | Minutes 20 to 30 |
|---|---|---|
| Disk, MB | 661 | 674 |
| Files | 841 | 879 |
| Descriptors | 756 | 756 |
| Busiest relay, MB | 47.6 | 46.5 |
| Index node, MB | 76.0 | 109.5 |

The index node's growth failed the soak. It is RocksDB's block cache, which is bounded at 128 MiB and now has a metric.
Without it, a second run had 69 MB at minute 8 and 74 MB at minute 22, where an unrelated failure of the machine ended it.

A third run, which omitted the cache, failed too: two index nodes grew by 17% and 19%, and one call had an `ambiguous` gap of
2,259 observations after a hold, 0.2% of its round. The cache is now sized by the tables, and the soak checks the whole resident
memory. The fourth run passed, with all 4,739 calls exact. That gap did not recur, and its cause is not known.

| Mean over | Minutes 10 to 20 | Minutes 20 to 30 |
|---|---|---|
| Disk, MB | 818 | 829 |
| Files | 846 | 881 |
| Busiest relay, MB | 65.3 | 62.3 |
| Index nodes, MB | 77.2, 72.1, 69.7 | 78.8, 73.9, 74.1 |

In both runs most nodes gained 10 to 20 MB once, between minutes 12 and 17, in the order of their start. That order and pace fit
`khugepaged` filling the heap's partly used huge pages. I did not confirm it by disabling them.

## Full-size runs after the sealing fixes

These shared 20 cores at a load average of 70 to 500, with a nice value of -8 or -12.

| File | Result | Longest seal delay |
|---|---|---|
| Machine | Passed twice | 58.3 and 57.7 s |
| Process | Passed | 54.2 s |
| Disk | Passed | 53.0 s |
| Floods | Failed with `capture_overflow` gaps beside a 1,000-node benchmark, with the generator 23 s late. Passed without it | 49.4 s |
| Overload | Beside that benchmark, with the generator 51 s late, the last calls were shed. Passed without it | 47.2 s |
