# The CPU regression from 0.4.0

## Question

Release 0.5.0 (b2abcb4) captures fewer observations per CPU-second than 0.4.0 (3dd6bfa), and the bug fixes up to a8311836 lowered the rate again. Which changes took the time?

## Method

```sh
python3 -m bench.system --combined --calls 2000 --seconds 120 --sample 600 --no-tcpdump --seed SEED
perf record -e cpu-clock:I -F 1499 -g -a -- sleep 52    # started 70 s later
```

The machine was an otherwise idle AMD EPYC virtual machine with 32 vCPUs, on which the codec uses AVX2. The generator and harness of a8311836 drove all three builds, through `CALLCAP_BUILD_DIRECTORY`.
Each build ran once alone on a disk. Then all three ran at the same time on tmpfs, twice, so that a change of the host's speed affects them equally.
All 600 sampled calls were exact in each of the nine runs, and the generator was at most 88 ms late. An earlier attempt on a busy machine was discarded, because its generator was 100 s late.

## Totals

| Steady state, with the profiler | 0.4.0 | 0.5.0 | a8311836 |
|---|--:|--:|--:|
| Process ns per observation, alone (seed 52101) | 1,411 | 1,454 | 1,581 |
| The same, concurrent (seed 52102) | 1,795 | 1,952 | 2,045 |
| The same, concurrent (seed 52103) | 1,508 | 1,649 | 1,744 |
| Hook ns per observation, in these runs | 324, 359, 325 | 309, 362, 322 | 304, 358, 323 |
| Thousands of observations per CPU-second | 576, 464, 546 | 567, 432, 507 | 530, 416, 484 |
| Bytes sent; written, per wire byte, alone | 0.64; 1.03 | 0.58; 0.93 | 0.58; 0.93 |

In the concurrent runs, 0.5.0 has 0.93 times the rate of 0.4.0, and a8311836 has 0.95 to 0.96 times that of 0.5.0. Alone, the ratios were 0.98 and 0.94.

## Causes

Times are ms/s, summed over the 12 nodes without etcd, and are the mean of the two concurrent runs. 1 ms/s is about 1.7 ns per observation.
A function's time includes its callees, unless the row says otherwise. A commit was assigned by reading which one added the function; none was reverted and timed.

| Part | 0.4.0 | To 0.5.0 | To a8311836 | Cause |
|---|--:|--:|--:|---|
| **Three index nodes** | **139** | **+69** | **+37** | |
| Flushing rows | 10 | +41 | +33 | The [model of a leg row's fields](index-bytes.md) replaced zstd (38d1a5f2). Then `compress_chunk` began to decode each chunk, to verify it (5610d3fe) |
| `roll_up_records` | 0 | +7 | 0 | [Call records](call-records.md) (190ed0f7) |
| The rest of the disk thread | 10 | +6 | 0 | Half is user time without a stack, probably encryption |
| Event loop | 36 | +8 | +2 | More time in sends and posted callbacks |
| Query thread | 37 | +7 | +1 | `build_manifest` +3, reading rows +2 |
| **Six sniffers** | **783** | **+35** | **+17** | |
| `codec::encode_section` | 112 | +27 | 0 | The G.711 models of [block format 3](block-format-3.md) (3543956e) |
| `compute_content_checksum` | 0 | 0 | +15 | A checksum of each block's packets (5610d3fe) |
| `encode_batch` | 26 | +22 | 0 | [Rice codes](log-cost.md) in the capture log (012e56eb) |
| `MediaRecorder`, without other classes | 74 | -25 | 0 | `find_predicted_stream` fell from 37 to 8 |
| The rest of the capture and batch threads | 202 | +11 | 0 | `run_leg_timers` +5. Idle legs are now packed and unpacked |
| Log thread | 81 | +5 | -2 | 13 of new user time, probably the log's encryption (aa47bcab), and 9 less in the kernel |
| Event loop | 157 | -12 | +2 | Less time in TLS and TCP, for 9% fewer bytes |
| Other | 131 | +7 | +2 | |
| **Three store nodes** | **38** | **-1** | **+1** | |
| **Total** | **959** | **+103** | **+55** | |

## What it says

- **Two thirds of each step is on the index nodes,** which took 1.5 and then 1.8 times their CPU in 0.4.0. Coding and verifying leg rows is 47% of the whole regression.
- **Three changes bought bytes with CPU:** the row model, block format 3 and the Rice codes. They cost 90 of the first step's 103 ms/s.
- **Format 3 is not free on the first mix with AVX2.** Its entry measured -4 to +1 ns per observation on Zen 5. Here its coder takes 24% longer, or 46 ns. In the runs alone, the whole compute pool grew by 10%.
- **One commit, 5610d3fe, is 47 of the second step's 55 ms/s.** The other 74 commits cost under 1% together.
- **Work also moved.** The two gateways fell from 342 to 227 ms/s and the two relays rose from 377 to 524, since [a busy relay encodes its own calls](relay-capacity.md#sent-bytes).

tmpfs charges the copying and freeing of pages to the writer: the sniffers' log threads take 85 ms/s there, and 25 on the disk. It also hides the cost of syncs.
On the disk, the index nodes took 116, 167 and 212 ms/s, and the sniffers 647, 630 and 646.
