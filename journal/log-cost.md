# The cost of the capture log

## Problem

The targets were 1.5 times the observations per CPU-second of release 0.4.0 at 2,000 calls, 2 times at 300 calls, and 0.95 bytes written per wire byte.
**Both CPU targets are missed by far.** Before the changes below, a node took 17% more time than 0.4.0 at 300 calls, and 7% more with 2,000 calls whose
generator reached only half its packet rate. After them, and after the index got its new coder, the rate is 0.89 and 0.92 times that of 0.4.0 at 300 calls (two runs of 180 s,
with 300 of 300 calls exact), and 1.04 times in that run with 2,000 calls. Written bytes are 0.92 at 1,000 calls and 0.96 at 300, both before the prediction of header fields.

Times are ns per observation for seconds 50 to 80 on the 12 nodes of `bench.system --combined`, from `/proc` and `perf`. The virtual machine (Zen 5) had load
averages of 60 to 300 on 32 cores, so only clusters that ran at the same time compare. Each figure is one such set.

## Where the time went

| At 300 calls, before the changes | ns |
|---|--:|
| Log and mirror writes: 120 syncs per second, each with four waits for the disk | 823 |
| TCP: 540 sends per second, at 70 µs each with the receiver's network stack | 557 |
| Other work of the event loop, with its wakeups | 964 |
| Capture thread, of which 135 are packets and 85 the cut | 724 |
| Index workers, state files and segment writes | 512 |
| Block encoding | 223 |
| etcd, checks of the hook, and other | 227 |
| Process; hook | 4,030; 358 |

Of the 270 requests per second, 109 were peer updates, 61 mirror writes and 46 index reads and writes.

## Changes

| Change | Figure | Before | After |
|---|---|--:|--:|
| A stream's packet state is reordered into two cache lines, with a `static_assert` | `find_predicted_stream` at 250,000 observations/s | 170 | 10 |
| Two batches share a sync, on the sniffer and on its mirror | Log threads at 300 calls | 643 | 367 |
| | Process | 3,429 | 3,150 |
| Rice codes for G.711, in place of omitted bit planes | Bytes per 160 samples | 109 | 89 to 92 |
| | Written; sent per wire byte, 1,000 calls | 1.014; 0.618 | 0.915; 0.563 |
| | Compression, against planes with GFNI | 20 | 62 |
| | Process | 1,720 | 1,784 |
| The IP identification and the UDP checksum are predicted from the track's previous packet | Bytes per entry without its payload, calculated | 9 | 6 to 9 |
| | Written per wire byte at 300 calls, with replaced mirrors in both runs | 1.058 | 1.049 |
| A thread keeps its OpenSSL context for the log's encryption | Not measured alone. With cold caches, a new one took about 50 µs per write | | |

- The first row's 170 ns is the cost of one cache miss per packet on a busy machine. On a quiet one it was 70.
- Sharing a sync among three batches would save an estimated 130 ns more. But with two, even a power loss of both copies loses under 250 ms. A deferral of the
  mirror's sync alone, for 500 ms, had failed `FullMirrorIsReplaced`, because a full disk was noticed too late.
- The Rice codes cost 2 to 4% of the CPU time, and a replay 150 ns per payload in place of about 30. I had expected the 10% fewer bytes to pay for them in
  TCP and encryption, and they pay for about a third. A large batch is compressed beside the capture thread.

## The Rice coder

The [earlier one](data-path.md#compressing-the-log) took its parameter from the largest residual, and needed 101 bytes. This one takes it from the mean, and repeats
a payload with the next parameter in the rare case that four codes exceed 28 bits. Sizes are for 51,000 generated payloads, and times for warm caches.

| Coder | Bytes | Encoding, ns |
|---|--:|--:|
| Bit planes | 109 | 14 |
| Bit planes of ranks or their differences | 106 | Not built |
| Rice codes with an escape byte from quotient 6 on | 93 | Not built |
| **Rice codes, with the law and predictor chosen from the first 32 samples** | 92 | 58 |
| The same with 64 lanes | 92 | 66 |
| The same with each stage in a loop over eight payloads | 92 | 48 |
| Entropy of those residuals, for each level of loudness | 87 | |

The encoder is bound by the latency of four dependent stages, so wider vectors gained nothing. The staged form gains 5 ns per observation, for a second pass over
the entries and 35 kB of stack. It is `bench/alternatives/staged_rice_coder`.

## What gained nothing

| Attempt | Result |
|---|---|
| Preallocated; recycled log files | 306 → 268; 239 µs per sync of 8 kB. After the shared syncs, that is 25; 45 ns at 300 calls, and a recycled file has no end that recovery could trust |
| AES-CTR with VAES | 421 → 428 µs per 2 MiB. The pass waits for memory |
| Bit planes with GFNI | 8 ns, and replaced by the Rice codes |

## What stands in the way

- **At 300 calls**, about 60% of the time is wakeups, system calls and messages, with cold caches. The event loops take 0.5 ms per request, with its response and data. The bound of 250 ms
  needs ten mirror writes per second, and a call about 19 peer updates. No function of the project has more than 1.2% of the profile.
- **The index role** explains most of what remains against 0.4.0 at 300 calls: `index1` takes 23 to 25 ms/s in place of 15 to 16. Its record coder takes 80 ns. The files of write marks
  take about 100 ns, because each of their 8 saves per second creates, syncs and renames a file. Two slots in one file would save most of that, and were not built.
- **At 2,000 calls**, each of these takes 1 to 4%: reading the rings, finding the stream, logging, the cut, packing, and each of four passes of encryption. They wait for memory.
  Half of 0.4.0's time would be 1.4 times the roofline.
- **The hook** takes 280 ns, of which about 80 are the clock reads of the kernel's counter and 55 its own clock read. Half of the program's samples are on its first
  instruction and three loads, which wait for cache misses.
- **On 400 machines**, a regression of the relays' CPU time gives 8 ms/s as fixed, 3 for the mirrored log and 5 for chunks. Most of the rest follows requests, of which a call
  needs 40. In `scale_simulation` with 150 nodes, 47% of them are peer updates. The next step is fewer of those per call, or updates without a response each.
