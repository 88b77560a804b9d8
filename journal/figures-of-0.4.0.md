# Figures of release 0.4.0

All figures are of release 0.4.0 (3dd6bfa) or earlier, with voice machines that also store (`--combined`).

Compared with release 0.3.0, release 0.4.0 takes 22% less disk on the carrier mix and 1% less on the first mix. It sends half as many bytes
between nodes and writes 21 to 27% fewer. It uses the same CPU time in total, and more CPU time and memory on a relay. **It meets the two
targets for network traffic. It misses every other target that was measured**, and five were not measured.

Figures are measured at default settings unless marked, with the store role on the sniffers. To repeat them, add `--combined` to the commands. [Testing](../docs/development/testing.md#system-benchmark) describes the traffic and the method.
The shares of call types in the carrier mix are assumptions.

## Targets

| Figure | Target | Release 0.4.0 | Met | Method |
|---|---|---|---|---|
| Disk bytes per wire byte with index and parity, carrier mix | 0.125 on 400 machines; 0.75 times 0.3.0 on 12 nodes | 0.128, extrapolated; 0.78 times | **No** | [Sizing](#sizing); [comparison](#comparison-with-release-030) |
| The same on the first mix | 0.148 on 400 machines | 0.152, extrapolated | **No** | Sizing |
| Observations per CPU-second in steady state, with all nodes and the hook | 2 times 0.3.0, and above `tcpdump -w` | 0.99 times 0.3.0 on the first mix and 1.00 on the carrier mix; about 0.96 times `tcpdump -w` | **No** | Comparison |
| Bytes sent between nodes per wire byte | 0.70 | 0.66. It is 1.07 or more if a relay has 2,000 calls and no gateway is captured | Yes, with captured gateways | Comparison; 1 |
| Bytes written to disk per wire byte | 0.95 | 1.09 | **No** | Comparison |
| Bytes between sites per wire byte, for calls inside one site | 0.05 | 0.012, with 90% such calls | Yes | [Three sites](#three-sites) |
| Relay with 2,000 calls | 0.29 cores and 879 MiB, as in 0.3.0 | 10 and 14% more CPU time than 0.3.0; 939 and 929 MiB | **No** | 1 |
| Relay with 10,000 calls | No dropped packet or shed call | 0.46 M and 2.3 M packets dropped; 0 and 1,365 calls shed | **No** | 2 |
| Fetch p99 at full load on 400 machines; across a machine's failure | 100 ms; 250 ms | Not measured. The [last run](#one-site) missed both | Unknown | |
| Fetch p99 with three sites up to 80 ms apart | 350 ms | 274 to 477 ms, by site, and up to 521 ms in another run | **No** | Three sites |
| Loss when a sniffer restarts within 2 s; when a relay is destroyed or without power | None; 250 ms, as a gap | Not measured with 2,000 calls. A [slow mirror](slow-mirrors.md) can exceed the bound until it is replaced | Unknown | |
| Added SIP round-trip time in overload, p99 | 1 ms | Not measured | Unknown | |
| Cold lookup and search p99 in one index node's 30 days | 50 ms; 1 s | Not measured. Search has [become slower](#index-at-size) | Unknown | |
| `callcap split` on a large file | 6 times pcapsipdump | 0.96 times 0.3.0, which had 4.0 to 4.8 times pcapsipdump | **No** | Comparison |
| Scale | 150,000 calls, 3,750 new calls/s and 45 M observations/s on 400 machines; CPU per observation at 1,000 nodes within 20% of that at 20 | Not measured. No release has run that load | Unknown | |

The numbered rows have two runs each, from shortly before commit 8218b7c, on an [overloaded machine](data-path.md#measurements).
With 10,000 calls, the generator sent bursts and reached at most 80% of its rate. These commands measure those loads. Run them as root,
after `make build test-packages`.

1. `python3 -m bench.system --calls 2000 --relays 1 --relay-only`
2. `python3 -m bench.system --calls 10000 --relays 1 --relay-only --seconds 30 --sample 2000`

The journal has [release 0.3.0's figures](figures-of-0.3.0.md) for the rows that were not measured.

## Comparison with release 0.3.0

```sh
python3 -m bench.system.mixes --calls 2000 --seconds 180 --sample 1000
```

The command runs both mixes concurrently, as two clusters of 12 nodes with 9+2 stripes. Release 0.3.0 (commit 1e2317e) and release 0.4.0
(commit ee3c3fe) alternated three times, with a new seed for each cluster. Both used release 0.4.0's generator and checker, with
`CALLCAP_BUILD_DIRECTORY` selecting `callcap`. The machine was an otherwise idle AMD EPYC virtual machine with 32 vCPUs, AVX2, Linux 6.18 and
one virtio disk. Later commits, which compress checkpoints and correct attribution, are not in this comparison.

The checker passed for all twelve clusters, and all 1,000 sampled calls of each were exact. Each cell lists the three runs in order.
The targets above use their medians. Steady state is the second half of the traffic.

| First mix | Release 0.3.0 | Release 0.4.0 |
|---|--:|--:|
| Disk bytes per wire byte | 0.1805, 0.1806, 0.1803 | 0.1785, 0.1818, 0.1782 |
| The same without the index journal, which does not grow with retention | 0.1784, 0.1785, 0.1783 | 0.1762, 0.1748, 0.1760 |
| Thousands of observations per CPU-second, steady state | 590, 609, 634 | 581, 633, 600 |
| The same for the whole run | 563, 586, 604 | 556, 590, 583 |
| Process ns per observation, steady state | 1,369, 1,325, 1,269 | 1,385, 1,261, 1,335 |
| Hook ns per observation | 325, 318, 308 | 337, 319, 331 |
| Bytes sent between nodes per wire byte | 1.367, 1.366, 1.365 | 0.660, 0.660, 0.656 |
| Bytes written to disk per wire byte | 1.384, 1.381, 1.380 | 1.096, 1.090, 1.093 |
| Busier of the two relays: cores without the hook, which adds 0.06 to 0.07 | 0.140, 0.127, 0.130 | 0.196, 0.132, 0.224 |
| Its peak memory, MiB | 731, 710, 726 | 815, 814, 826 |
| Fetch p99 after the traffic, ms | 46, 46, 38 | 45, 46, 45 |
| Longest seal delay, s | 48.0, 48.0, 48.0 | 48.0, 48.0, 48.0 |

| Carrier mix | Release 0.3.0 | Release 0.4.0 |
|---|--:|--:|
| Disk bytes per wire byte | 0.1923, 0.1992, 0.1958 | 0.1525, 0.1557, 0.1498 |
| The same without the index journal | 0.1907, 0.1921, 0.1940 | 0.1506, 0.1478, 0.1478 |
| Thousands of observations per CPU-second, steady state | 564, 592, 622 | 556, 615, 593 |
| The same for the whole run | 539, 575, 592 | 536, 579, 562 |
| Process ns per observation, steady state | 1,442, 1,376, 1,304 | 1,472, 1,320, 1,366 |
| Hook ns per observation | 332, 314, 304 | 327, 305, 321 |
| Bytes sent between nodes per wire byte | 1.448, 1.450, 1.457 | 0.664, 0.660, 0.667 |
| Bytes written to disk per wire byte | 1.473, 1.477, 1.479 | 1.079, 1.085, 1.086 |
| Busier relay: cores without the hook | 0.143, 0.147, 0.130 | 0.161, 0.167, 0.140 |
| Its peak memory, MiB | 751, 780, 759 | 844, 840, 862 |
| Fetch p99 after the traffic, ms | 44, 44, 43 | 48, 51, 47 |
| Longest seal delay, s | 47.9, 48.0, 48.0 | 48.0, 48.0, 48.0 |

`tcpdump -w` ran once on that machine, alone and for only 26 s of the first mix. It handled 628,000 observations per CPU-second in the second
half and 608,000 in the whole run. Three quarters of its time are the kernel's, whose measurement is [imprecise](#other-tools).

`python3 -m bench.system.split --baseline BINARY` alternated the two builds there on one 1.15 GB file with 5.2 million packets.

| `callcap split` | Release 0.3.0 | Release 0.4.0 |
|---|--:|--:|
| Thousands of packets per CPU-second | 1,394, 1,440, 1,374 | 1,417, 1,342, 1,204 |
| Peak memory, MiB | 444, 440, 444 | 458, 458, 458 |

A proxy has also become more expensive: `tracker_benchmark` takes [1.7 times the CPU time](control-plane-cpu.md#second-pass)
per call, and 1.4 times the memory.

## Other tools

This comparison was **not repeated on release 0.4.0**. It is one 60 s run of release 0.3.0, on 32 Zen 5 vCPUs with up to 4 cores of other
load: `python3 -m bench.system --calls 2000 --pcapsipdump BINARY --voipmonitor BINARY`. The other tools write one copy and no index.

| | Disk bytes per wire byte | Observations per CPU-second | Process ns | Kernel ns | Second half: observations per CPU-second | Process ns |
|---|--:|--:|--:|--:|--:|--:|
| callcap 0.3.0 | 0.188 | 434,000 | 1,889 | 414 | 562,000 | 1,365 |
| pcapsipdump 1.2.1 | 1.084 | 226,000 | 3,576 | 842 | 202,000 | 4,098 |
| VoIPmonitor 2026.11.0, tuned | 1.076 | 134,000 | 6,759 | 687 | 142,000 | 6,374 |
| `tcpdump -w` | 1.079 | 768,000 | 497 | 805 | 793,000 | 455 |
| `tcpdump -w`, then `zstd -1` | 0.799 | 391,000 | 1,755 | 805 | | |

The other tools' kernel time is a difference between two runs, and varies by several hundred ns. A whole run includes the first use
of callcap's memory and its idle time until the last seal. The second half of 60 s has few seals.

On a 1.2 GB file with 2,000 concurrent calls, 0.3.0's `split` takes 5 to 7 s and 445 MiB, pcapsipdump 21 s or more and 27 MiB, and
VoIPmonitor 25 s or more and 360 MiB. With two concurrent calls, `split` is 1.1 times as fast as pcapsipdump.

## Investigation steps

At commit dac3f9b, a local cluster of 9 nodes captured 1,083 generated calls in real time, with two gateways on mirror ports and three sniffers on AF_PACKET.
Other work kept the load average of its 32-vCPU machine at 41 to 89. A command or `curl --compressed` is timed from start to exit against
one API node (median of 5). The page is timed in headless Chromium from the navigation or click to the table, saved file or ready player
(median of 3). The page cache is warm.

| Seconds | Input | Command | `curl` | Page |
|---|---|--:|--:|--:|
| `status` | 9 nodes | 0.03 | 0.03 | 0.12 |
| `search --peer PREFIX --worst` | 36 results | 0.13 | 0.10 | 0.23 |
| `search --peer PREFIX` | 900 results | 0.43 | 0.42 | |
| `search --no-payload --output-directory DIR` | 50 calls, 5 MB | 0.16 | | 0.38 |
| | 500 calls, 119 MB | 0.95 | | 6.5 |
| `fetch` | 30 s, 2.4 MB | 0.06 | 0.05 | 0.13 |
| | 1 hour, 282 MB | 1.3 | 1.2 | 2.3 |
| `fetch --peer PREFIX --no-payload` | 30 s, 0.3 MB | 0.04 | 0.04 | 0.06 |
| | 1 hour, 36 MB | 0.79 | 0.66 | 0.64 |
| `fetch --provisional` | After 59 minutes, 279 MB | 0.90 | 1.0 | 1.8 |
| `dtmf` | 30 s | 0.04 | 0.05 | 0.12 |
| | 1 hour | 0.45 | 0.46 | 0.40 |
| `audio` of G.711 | 30 s | 0.06 | 0.08 | 0.15 |
| | 1 hour, 115 MB | 1.1 | 1.3 | 1.4 |
| `audio` of G.711 in SRTP | 30 s | 0.06 | 0.06 | 0.17 |
| | 1 hour | 1.1 | 1.0 | 0.77 |
| `audio` of G.729, which one thread decodes | 30 s | 0.10 | 0.13 | 0.19 |
| | 1 hour | 5.9 | 6.0 | 5.9 |

At a load average of 120, the command took 4.2 s for the 500 calls, and the page 12 s.

A fetch waits for the sync of its audit entry, and a [slow link](download-size.md) adds the transfer of about a fifth of the
dump's size.

## Object store

A call through a proxy, a relay and a gateway was captured in real time at f55042c, and fetched eight times after its segments had moved to radosgw. An HTTPS proxy
added 50 ms to each request. All ran on one machine at a load average of 90 to 175, where one fetch of the long call took 3.5 s without that delay. All dumps of a call were equal.

| Call | Dump | Range requests | `callcap fetch`, s | Target, s |
|---|--:|--:|---|--:|
| 3 minutes | 14 MB | 37 | 0.25 to 0.40 | 0.5 |
| 1 hour | 282 MB | 722 | 1.9 to 2.7 | 5 |

## Index at size

`ninja -C build index_benchmark && build/index_benchmark --prefill-calls 7200000 --call-rate 375` runs a publisher and
three replicas in one process, over TLS, and evicts the page cache before each query. It needs 30 GB of disk. 375 calls/s
is one node's share of 1,500 calls/s on 12 index nodes. These figures are from 20 cores of a virtual machine that other work
held at a load average near 110, with the benchmark at a nice value of -12, on 0.2.0. Only the lookups are from 0.3.0, at a
load average of 20 to 27.

| | Measured: 7.2 million calls, 20 GB | Extrapolated: a node's 30 days, 920 million calls, 2.6 TB |
|---|---|---|
| CPU of the publisher and three replicas | 0.99 cores | More, for two further levels of compaction |
| Buffered rows per replica | 157 MB | The same |
| Memory of open tables | 0.84 MB | At most 110 MB, half of it in the block cache |
| Longest seal delay, also during restarts | 53.5 s | The same |
| Reads per row with an empty block cache | 4.9 | 7 |
| Cold lookup, p50 and p99 in two rounds | 3.6 and 4.0 ms; 15 and 22 ms | 7 ms, 25 ms, with 16 reads per replica instead of 3.6 |
| Cold number search over 30 days, p50 and p99 | 110 ms, 239 ms, with 531 reads in 6 threads | 0.3 s, 0.6 s, with at most 4,300 reads |
| Cold prefix search, 50 results, p50 and p99 | 264 ms, 672 ms | |
| Catch-up after an immediate restart | 10 s | The same, after opening about 7,000 tables |
| Catch-up after 60 s away | 21 s | Longer, because each missed row then needs filter reads |
| Copy to an empty disk | 17,000 rows/s | 35 hours |

The searches ran without the keys of a number's last digits, which add 1.5% to the index and made a cold search
2.8 times as slow with 100,000 calls. The [extrapolation](index-at-size.md) assumes 0.25 ms per read. The lookups ran on an older prefill, without a
[write that only its approximate seals caused](index-at-size.md#the-lookups-tail-was-a-write). With it, the p99 was 25 to 42 ms.

## Sizing

These figures are extrapolated, with three observations of 203 bytes per packet and 30 days of retention.

| | 400 machines | 1,000 machines |
|---|--:|--:|
| Concurrent calls; new calls/s | 60,000; 1,500 | 150,000; 3,750 |
| Observations/s | 18 million | 45 million |
| Cores with the hook and without fetches, at the 2.0 µs per observation of the [run on 400 machines](#one-site) | 36 | 90 |
| Disk for the first mix, at 0.156 bytes per wire byte | 1.5 PB | 3.7 PB |
| Disk for the carrier mix, at 0.132 | 1.2 PB | 3.1 PB |
| Mean per machine, for the first mix | 0.09 cores, 3.7 TB | 0.09 cores, 3.7 TB |
| Cluster traffic per machine, each way, with captured gateways | 48 Mbit/s | 48 Mbit/s |
| Index nodes, each with 375 calls/s and 2.6 TB | 12 | 30 |

The disk ratios start from the medians on 12 nodes without the index journal. They keep an estimated 0.004 for the index tables, and replace
the overhead of 9+2 stripes, 1.222, by that of 111+9 stripes, 1.082. That is the best case:
stripes under 2 MiB are narrower, and take up to 16% more.

Allow up to a third more CPU at 1,000 machines. Every sniffer needs 353 MiB for its rings.

## Separate machines

### One site

These runs were **not repeated on release 0.4.0**. Each used `bench/fleet/400_machines.json`, or a fifth of it, on virtual machines of 2 to 8
cores with a 2 ms round trip. The busiest relay and an index node were destroyed during the traffic.

| | 400 machines | 80 machines |
|---|--:|--:|
| Commit | 9018026, before 0.2.0 | b3ec12d, before 0.3.0 |
| Concurrent calls; observations/s | 67,000; 17.8 M | 13,400; 3.7 M |
| Observations per CPU-second without the hook, before and during the fetches | 591,000; 489,000 | 649,000; 561,000 |
| Disk bytes per wire byte on the first mix | 0.167 | |
| Fetch p99; its largest value per 30 s after the failures | 291 ms; 461 ms | 85 ms; 104 ms |
| Shed calls, dropped packets and late seals | 0 | 0 |
| Checker, on sampled calls and on calls of the destroyed relay | Passed | Passed |

[The journal](fleet-test.md) has the details, and a failed earlier run of each size.

### Three sites

One run of `bench/fleet/21_machines_3_sites.json` with the carrier mix and seed 700836: 600 calls, of which 90% stay inside one site, on
virtual machines of 2 or 4 cores, whose speeds vary. The sites had round trips of 30, 60 and 80 ms, links of 100 Mbit/s and an MTU of 1,500.
Bytes are per wire byte, from 90 to 180 s, without fetches. The 514 fetches followed, of calls under 150 s. Misses are in bold.

| Figure | Result | Target |
|---|---|---|
| Bytes between sites; with TLS, TCP and IP overhead | 0.012; 0.013 | 0.05 |
| Bytes sent; with that overhead | 0.65; 0.68 | 0.70 |
| Bytes written by the nodes; by their block devices | **1.10**; 1.45 | 0.95 |
| Disk bytes with index and 4+2 parity, on six store nodes per site; blocks alone | 0.195; 0.127 | |
| Fetch p50 from the two sites that are 30 ms apart; from the third | 167 and 171 ms; 309 ms | |
| Fetch p99 from the same sites | **372** and 274 ms; **477 ms** | 350 ms |
| Longest seal delay without faults; with a site cut off and two machines destroyed | 48.0 s; 57.7 s | 60 s |

[The audit](audit.md#three-sites-after-release-030) has that run's faults, and another run whose fetch p99 reached 521 ms.
Packet loss and the disk cost of calls that cross sites were [measured only earlier](sites.md), and missed their targets: fetch p99 reached
819 ms with 0.5% loss, and three sites took 10.6% more disk than one.

### Commands

To repeat a run, use `callcap init`, change the scenario's `seed`, and give both to every machine. `play` writes the
scenario with its start time to `scenario.json`, which is the `FILE` below.

| Machine | Command |
|---|---|
| Each of the 400 | `python3 -m bench.fleet FIRST_HOST start --index-count 12 --store-count 0 ...`, then `play ...` |
| A client | `python3 -m bench.fleet FIRST_HOST fetch --scenario FILE`, which times fetches without checking them |
| A client | `python3 -m bench.fleet FIRST_HOST report`, which prints CPU, traffic and disk per observation |
| Another client | `callcap-traffic check FILE --sample 12000 --max-lateness-ms LARGEST_OF_PLAY --outage relay1 START END` |
