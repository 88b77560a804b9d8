# The test on 400 machines

## Rehearsal

On 20 machines with 3,000 calls (808,000 observations/s, commit dc29daf, seed 101), all 600 sampled calls were exact. The
slowest seal took 47.2 s, and fetch p50, p99 and maximum were 36, 123 and 310 ms. The processes used 2.1 cores, or 383,000
observations per CPU-second, against 433,000 on 400 machines a few changes later. On one-core machines the generator ran up
to 59 ms late, so the large run had at least two cores everywhere.

## The first run

One run of `bench/fleet/400_machines.json` at commit 534ee66, seed 40001, on 400 AMD EPYC virtual machines of 2 to 8 cores:
12 index nodes, 24 proxies, 247 relays and 117 gateways. Their network was a user-space tunnel with a 2 ms round trip, and
their processors differed by up to a factor of 2. The scenario has 67,000 concurrent calls, about 1,700 new calls/s and
6 M packets/s for 330 s including a 20 s ramp, with Zipf load and clocks 80 ms apart. The busiest relay was destroyed after
217 s and an index node after 256 s. Unplanned, another relay lost its links to about 30% of the machines for five minutes.

| Figure | Result |
|---|---|
| Observations per second | 18.9 M |
| CPU of all callcap processes, without the hook | 43.6 cores, or 433,000 observations per CPU-second |
| Busiest relay: 2,260 calls, 432,000 observations/s | 0.41 cores without the hook; 1.16 GiB with the rings |
| Disk bytes per wire byte, with index and parity | 0.170 |
| Shed calls; packets dropped by the hook | 0; 0 |
| Seals later than 60 s, by the surviving index nodes' counters | 0 of 593,648 |

| Checker | 12,000 sampled calls | All 19,909 calls of the destroyed relay |
|---|---|---|
| Exact calls | 11,610 | 11,510 |
| Foreign packets, duplicates, causal order violations | 0 | 0 |
| Observations in gaps, outside the planned outage | 0.036% | 0.001% |
| **Missing observations outside any gap** | **5** of 136 M | **4** of 206 M |
| Calls with a needless gap; with a timestamp over 290 ms late | 8; 187 | 0; 159 |
| Seal delay p50, p99, maximum | 45.0, 55.1, 55.5 s | 55.0, 55.6, 56.1 s |
| Fetch p50, p99, maximum | 141 ms, **1.4 s, 6.4 s** | 79 ms, **0.86 s, 6.8 s** |

The checker therefore **failed** this run, and the fetch target is missed. The generator ran 310 to 690 ms late on the
machines with the missing observations, against 200 ms that the checker was told, so they were probably inside gaps: the
same delays added to capture files give the same reports, and none with the true bound.
The fetch times come from clients that also checked the dumps, on 16 threads and 8 cores.

## What the first run showed

- **A partial partition stalled a relay's whole output.** One relay could not reach about 30% of the store nodes. Some of its
  fragments timed out on several of them in turn, which the sniffer took for overloaded stores. It deferred everything to
  its log, and its calls sealed with gaps until the links returned 280 s later. The simulation had only partitioned whole
  nodes. It now has partial partitions, and a fragment fails over to a store that answers a probe.
- **Takeover was slower than on one machine.** It began 5.7 s after the relay was destroyed, and published the last slice too
  late for calls that were due, which sealed with a needless gap of under a second.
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

The two fetches over 5 s were both of calls near the start of their client's list,
and no API node counted a slow fetch, which points to the tunnel's delay on first contact. `bench.fleet fetch` was added
afterwards, to time fetches from a client that is not saturated.

## The second run

One run of `bench/fleet/400_machines.json` at commit 9018026, before 0.2.0, seed 40002, on 400 virtual machines of 2 to 8 cores:
12 index nodes, 24 proxies, 247 relays and 117 gateways. Their network was a user-space tunnel with a 2 ms round trip, and
their processors can differ by a factor of 2. The scenario has 67,000 concurrent calls, about 1,700 new calls/s and
6 M packets/s for 330 s including a 20 s ramp, with Zipf load and clocks 80 ms apart. The busiest relay, with about 2,200 calls, was
destroyed after 218 to 224 s, and an index node after 257 s. The counters are those of the 398 surviving machines.

| Figure | Result |
|---|---|
| Observations per second, from 150 to 210 s | 17.8 M |
| CPU of all callcap processes without the hook, from 32 to 58 s, before any fetch | 29.1 cores, or 591,000 observations per CPU-second |
| The same from 150 to 210 s, with about 140 fetches/s | 36.4 cores, or 489,000 |
| Hook, by `kernel.bpf_stats_enabled` for 30 s | 316 ns |
| Disk bytes per wire byte, with index and parity | 0.167 |
| Shed calls; packets dropped by the hook | 0; 0 |
| Seal delay of all calls: mean, maximum, later than 60 s | 46.1 s, 56.7 s, none |
| 14,123 fetches by six light clients: p50, p99, maximum | 45 ms, **291 ms**, 720 ms |
| Their p99 per 30 s: before the failures; after them | 132 to 260 ms; 282 to **461 ms** |

| Checker, which passed | 12,000 sampled calls | All 19,061 calls of the destroyed relay |
|---|---|---|
| Exact calls; the others have gaps for the outage | 11,854 | 11,043 |
| Foreign packets, silent losses, duplicates, causal order violations, needless gaps | 0 | 0 |
| Observations in gaps that the outage does not explain | 0 | 0 |
| Longest seal delay | 56.0 s | 56.6 s |
| Longest fetch | 0.87 s | 0.81 s |

The checker allowed 50 ms of clock error and 1,000 ms of generator lateness. The generator was at most 200 ms late.

A rehearsal on 20 machines (commit bfd7ca2, seed 201, 3,000 calls, a relay and an index node destroyed) passed on 900 sampled calls
and all 3,099 of the relay. The large run differed from the first in method: the checker was told a lateness of 1,000 ms, four
machines shared it by time window, and the clients contacted every API node every few seconds, so the tunnel stayed warm. The
generator's worst lateness turned out to be 200 ms, so that bound was wider than necessary.

- The tunnel reported dead links on one to five changing machines while the cluster was idle. I replaced one gateway before the
  traffic, saw the fault move to others, and started anyway. No call had a gap until the planned outage.
- The takeover began at most 5.1 s after the destruction, whose exact time is unknown, and took 8.8 s. No gap was needless.
- A sniffer held 447 connections instead of 818.
- The light client's p50 and p99 rose steadily from 32 and 132 ms to 66 and 461 ms. Longer calls are sealed later, and the
  checkers' load grew with them, but I did not show that this is the whole cause. [Later analysis](download-size.md) found
  that it was mostly transfer time.

## On 80 machines

Request bundles and compressed downloads came after the second run, so a fifth of the fleet repeated it at the same load per machine.

The first attempt (commit 7b96f17, seed 8003) failed its check by my mistake. The command reached the machines 25 s after the
scenario's start, and each generator caught up at its own speed, so for 35 s the machines disagreed about event times by seconds.
Calls of that time had causal order violations, packets outside their gaps, late seals and two matches, and one dump had 20 foreign
packets. The examples that I read were all from those 35 s. The product assumes at most 200 ms, and no network gives such input.

The repeat at commit b3ec12d, shortly before 0.3.0, had seed 8004 and the same load per machine: 3 index nodes, 5 proxies, 49 relays,
23 gateways and 13,400 calls for 300 s. The busiest relay was destroyed after 202 s, and an index node after 237 s.

| Figure | Result |
|---|---|
| Observations per second; per CPU-second without the hook, before any fetch and with about 75 fetches/s | 3.7 M; 649,000 and 561,000 |
| Shed calls; dropped packets; late seals; longest seal delay | 0; 0; 0; 56.2 s |
| 17,482 fetches: p50, p99, maximum | 27 ms, 85 ms, 323 ms |
| Their p99 per 30 s: before the failures; from then on | 55 to 72 ms; 88 to 104 ms |
| Checker, on 4,000 sampled calls and the relay's 3,731 that ended from 150 to 290 s | Passed, allowing 400 ms of generator lateness. The actual was 244 ms |

Its fetch p99 again rose with the length of the fetchable calls, from 55 to 104 ms.
