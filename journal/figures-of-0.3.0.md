# The figures of release 0.3.0

These are its results against the targets of that time, at default settings unless marked. [Performance](../docs/operator/performance.md) has
the current targets and figures.

Each local cluster has 12 nodes on one 32-vCPU AMD EPYC virtual machine with one virtio disk:

| Machine | CPU | Linux | Other load |
|---|---|---|---|
| A | AVX2 | 6.18 | None in the guest |
| B | Zen 5, AVX-512 | 7.3 | Up to 4 cores of builds and fuzzers, unless stated |

## Targets

Local figures are from machine B.

| Figure | Target | Result | Met | Command |
|---|---|---|---|---|
| Disk bytes per wire byte, with index and redundancy | 0.20 | 0.188 | Yes | 1 |
| The same on relay-only G.711 | 0.30 | 0.247 | Yes | 2 |
| Observations per CPU-second, all nodes and the hook | 4 times the fastest correlating tool | 434,000, or [1.9 times pcapsipdump](../docs/operator/performance.md#other-tools); 2.8 times in the second half of the traffic | **No** | 1 |
| Relay with 2,000 calls: CPU with the hook | 0.5 cores | 0.18 in the process and 0.11 in the hook | Yes | 2 |
| Its peak memory with the rings | 1 GiB | 879 MiB | Yes | 2 |
| Fetch p99 under load, calls up to 3 minutes | 100 ms | 53 ms with 50 clients; 85 ms on [80 machines](fleet-test.md#on-80-machines); 291 ms on [400](fleet-test.md#the-second-run) (0.2.0) | Up to 80 machines | 3 |
| The same while a node pauses or dies | 250 ms | 164 ms; up to 104 ms on 80 machines, and 461 ms on 400 (0.2.0) | Up to 80 machines | 3 |
| Fetch of a one-hour call | 5 s | 0.38 to 0.50 s; 0.16 to 3.4 s on [simulated hard disks](fetch-path.md) (0.2.0) | Yes | 4 |
| Lookup and number search p99, cold cache | 50 ms; 1 s | 22 ms; 239 ms | With 1/128 of a node's 30 days | [Index at size](../docs/operator/performance.md#index-at-size) |
| Sniffer restarted within 2 s, 2,000 calls | No loss | No loss | Yes | [Fault suite](live-faults.md) |
| Relay destroyed or without power, 2,000 calls | 250 ms lost | 62 ms; 17 ms. The [age of the mirror's copy](capture-log-io.md) has a p99 of 191 ms and a maximum of 262 ms (0.1.0) | Except that maximum | Fault suite |
| 2,000 calls and 200,000 unrelated packets/s on one relay | No damaged call | All calls are exact with CPUs to spare. On a saturated machine a quarter have gaps (0.1.0) | Only with spare CPU | Fault suite |
| Added SIP round-trip time in overload, p99 | 1 ms | 0.65 ms with capture, 0.56 ms without | Yes | Fault suite |
| `callcap split`, packets per CPU-second | 5 times the fastest other tool | 719,000 to 988,000; 4.0 to 5.0 times pcapsipdump, with a median of 4.0. [Five other runs](split-io.md#result) had 4.8 | **No** | 5 |
| One sniffer with 10,000 calls after a 10 s ramp | No shed call | None, at 1.2 cores without the hook and 3.5 GiB. It needs a 1 GiB media ring: the default one dropped 0.5% of the packets | With that ring | 6 |
| One proxy with 1,500 new calls/s | No shed call | 5,000 of 5,000 sampled calls exact. 0.34 cores, 1.2 GiB (0.2.0) | Yes | 7 |
| Full load on 400 machines | The checker passes | See [400 machines](fleet-test.md#the-second-run) (0.2.0) | Yes | |
| CPU per observation at 1,000 nodes against 20 | +20% | +7% at 10 calls per node and +15% at 5, in one run each. See [scaling](scaling.md#results) | At these light loads | 8 |

Run the commands as root, after `make build test-packages`. `TOOLS` is `--pcapsipdump BINARY --voipmonitor BINARY`.

1. `python3 -m bench.system --calls 2000 TOOLS`
2. `python3 -m bench.system --calls 2000 --relays 1 --relay-only`
3. `python3 -m bench.system.latency --calls 1000`
4. `python3 -m bench.system.long_call`, which takes an hour
5. `python3 -m bench.system.split --runs 5 TOOLS`
6. `python3 -m bench.system --calls 10000 --relays 1 --relay-only --seconds 30 --sample 2000 --scenario '{"ramp_seconds":10}'
   --node-option=--media-ring-size=1GiB`
7. `python3 -m bench.system --calls 58000 --relays 8 --seconds 70 --index-nodes 12 --sample 5000 --scenario
   '{"proxies":1,"gateways":8,"zipf_exponent":0,"ramp_seconds":50,"drain_seconds":30,"packet_rate_divisor":50}'`
8. `python3 -m bench.scale --nodes 1000 --calls-per-node 10 --packet-rate-divisor 3 --warmup-seconds 70`, and the same with
   5 and 10, while two other processes play the same load on 20 nodes. They use tmpfs, no hook and no checker.

## A longer run beside pcapsipdump

With command 1 and `--seconds 180`, callcap reached 524,000 observations per CPU-second,
and 563,000 in the second half. pcapsipdump slowed to 157,000 and 125,000, for a reason
that was not investigated. That single run gives ratios of 3.3 and 4.5, but had no VoIPmonitor, so it does not establish the target.

## Client commands

Command 3 measures a command from process start to exit, with its TLS handshake, and an HTTPS request on an open connection. Each
fetch phase starts with a cold page cache and lasts 8 s. Its 50 clients draw calls from a Zipf distribution, and pause for a mean of
0.5 s between fetches.

| ms on machine B | p50 | p99 |
|---|--:|--:|
| HTTPS | 11 | 43 |
| `fetch` | 31 | 53 |
| `fetch` without pauses | 109 | 276 |
| `fetch` while a store node pauses | 32 | 73 |
| `fetch` while the clients' first index node pauses | 32 | 164 |
| `fetch` while that node is killed | 32 | 53 |
| HTTPS without both nodes | 13 | 53 |
| One client: `fetch` of the longest call, of about 3 minutes | 48 | 68 |
| `show` of that call | 38 | 45 |
| `search` | 46 | 62 |
| `status` | 24 | 28 |
| `--version` | 15 | 18 |

A fetch waits for the sync of its audit entry. The p99 of `fetch` was 253 ms at a load average of 28 to 55, and 2.4 to 4.3 s at 200 to
550. [Slow links](download-size.md) add the transfer of about a fifth of the dump's size.
