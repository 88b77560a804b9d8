# Traffic generator and checker

## Problem

Every figure needs a run that is checked against ground truth, up to 400 machines and 6 M packets/s. Recording what
was sent would cost as much as the capture itself, and labels inside the packets would change what is compressed.

## Truth by recomputation

Each media packet's time and bytes are functions of its stream's seed and its index, so the checker rebuilds a call
from the call's index, and a machine builds only the calls that touch its nodes.

Ports are the exception: whether a port is free depends on earlier calls. Deriving the port from the call index would
either collide with long calls or never reuse a port quickly, and quick reuse is the case that matters. Every process
therefore runs the allocators over the outline of all calls first. For 60,000 concurrent calls over 10 minutes on 380
nodes, start-up took 3.2 CPU-seconds, which is acceptable.

Speech is synthesized from a fixed table with three noise windows at random offsets, instead of a random number per
sample. The noise range was chosen from the intended entropy and then checked with `zstd -1` on each stream's payload:

| Codec | Streams | Minimum | Median | Maximum |
|---|---|---|---|---|
| PCMU | 61 | 0.59 | 0.76 | 0.88 |
| PCMA | 43 | 0.46 | 0.68 | 0.83 |

The reference values are 0.65 for a quiet line and 0.78 for a noisy one.

## One `send` for each observation

`sendmmsg` and `PACKET_TX_RING` batch per socket, but consecutive observations of one packet use different sockets, so
batching needs a flush protocol to keep causal order. We started with one `send` each and profiled it on a 32-core
virtual machine whose load average was about 60. An observation took 4.2 to 5.2 µs. 28% of that is the generator's own
code. `send`, `do_syscall_64`, `__sys_sendto` and `__fget_files`, which batching would save, are 6% together, and most
of the rest is the veth path. Batching was not built.

## Kernel cost of capture

The hook runs on the sending thread, so no process of the capture tool is charged for it. `bpf_stats_enabled` would
time our hook but not tcpdump's copy, and it is a machine-wide setting. The benchmark instead subtracts the generator's
CPU time with no capture from its CPU time with capture, for every tool. The weakness is that this is a difference of a
few hundred nanoseconds between two values of several microseconds, so it is only meaningful on an idle machine.

## Wrong guesses

- The checker first matched byte-identical frames (IPv6 has no identification field) to the expected observation
  nearest in time. With clocks 80 ms apart it swapped two equal `180 Ringing` and reported 6 false order violations in
  40 seeds. It now takes the earliest unmatched observation whose time is possible.
- Three live runs each had order violations in call 0 only. We blamed clocks that still converge after start-up. What is
  special about call 0 is that all its parties use port 23000, and the merge mishandled equal ports.
- Labels must be observable. Audio faults on direct media to an uncaptured gateway, faults during long silences, and a
  "healthy" 1% loss next to the 2% threshold of the finding all counted as product errors until they were removed.

## What the random mixes found

The benchmark's mix was exact on the first run of `callcap split`. Random mixes found one foreign packet from equal
SSRCs with a forwarded stale sender, calls merged by a constant `icid-value` in single-file input, and foreign packets
when all callers replay the same RTP.
