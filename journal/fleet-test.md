# The test on 400 machines

[docs/performance.md](../docs/performance.md#separate-machines) has the figures of the run.

## Rehearsal

On 20 machines with 3,000 calls (808,000 observations/s, commit dc29daf, seed 101), all 600 sampled calls were exact. The
slowest seal took 47.2 s, and fetch p50, p99 and maximum were 36, 123 and 310 ms. The processes used 2.1 cores, or 383,000
observations per CPU-second, against 433,000 on 400 machines a few changes later. On one-core machines the generator ran up
to 59 ms late, so the large run had at least two cores everywhere.

## What the large run showed

- **A partial partition stalled a relay's whole output.** One relay could not reach about 30% of the store nodes. Some of its
  fragments timed out on several of them in turn, which the sniffer took for overloaded stores. It deferred everything to
  its log, and its calls sealed with gaps until the links returned 280 s later. The simulation had only partitioned whole
  nodes. It now has partial partitions, and a fragment fails over to a store that answers a probe.
- **Takeover was slower than on one machine.** It began 5.7 s after the relay was destroyed, and published the last slice too
  late for calls that were due, which sealed with a needless gap of under a second. This is not fixed.
- **A dead relay costs packets on the gateways too.** Without the relay's attributions, gateways withheld 8.2 M observations of
  5,758 of its calls as `ambiguous`.
- **Connections.** A sniffer held about 800, twice the expected number, probably because both ends connect at once.
- **A wrong guess:** two cores were not enough for the generator at 80,000 observations/s beside the network tunnel. The checker
  ran during the traffic, so its lateness bound was a guess of 200 ms. The median machine was 24 ms late, and the worst 887 ms.

## The nine observations outside gaps

All of the reported ones were on four machines whose generator ran 310 to 690 ms late, and those machines also had `ambiguous`
gaps of one microsecond around single late packets. If a packet is sent later than the checker allows, such a gap no longer
covers its planned time. The repeated check with a larger bound timed out and those manifests were not kept, so the cause was
tested on files instead: stalls of up to 550 ms added to two nodes' captures, then `callcap split`. A first attempt with 2,288
calls showed nothing. With 8,294 calls, the checker reported 153 silent losses at a tolerance of 250 ms, with the same signature
of single RTCP packets arriving at the stalled gateway, and none at 1,000 ms. That supports the explanation without proving it
for those nine.

The run was not repeated on a later commit. The two fetches over 5 s were both of calls near the start of their client's list,
and no API node counted a slow fetch, which points to the tunnel's delay on first contact. `bench.fleet fetch` was added
afterwards, to time fetches from a client that is not saturated.
