# Baseline

The tag `baseline` is commit `568d543c86daf7e297b575a8f6b685f019a586e9`, from the first minutes in which the demo and the
benchmark ran end to end. It already has the G.711 coder, erasure coding and the TLS record layer, because those were built
side by side with the rest; their own gains are in their own entries. Its `make test` does not pass: the fault simulation had
open failures.

`python3 -m bench.system --seconds 40`, seed 282793608: 1,000 calls, 11.4 M observations, 12 nodes on one 32-vCPU EPYC
virtual machine that other builds kept at a load average of 65.

| | Disk bytes per wire byte | Observations per CPU-second | Process ns | Kernel ns |
|---|---|---|---|---|
| callcap | 0.186 | 265,000 | 3,160 | 618 |
| `tcpdump -w` | 1.079 | 757,000 | 837 | 483 |
| `tcpdump -w`, then `zstd -1` | 0.794 | 371,000 | 2,209 | 483 |

All 2,062 calls were exact. Fetch p50 25 ms, p99 67 ms; seal delay p50 42.6 s, maximum 46.7 s.
