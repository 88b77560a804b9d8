# Running across data centres

## Problem

Release 0.3.0 placed everything at random over the cluster. On 15 machines in three sites, 1.13 bytes crossed between sites per
wire byte, and after the loss of one site, 312 of 483 fetches failed. One failure domain per site kept the fetches working, but raised
the disk from 0.18 to 0.43 and the traffic to 1.30.

## Placement

Each site has a store pool, from which its mirrors, encoders and holders come. Index replicas and clock references do the opposite,
and take the sites in turn. A segment does not record its site: repairs derive it from the holders, so old segments need no migration.

| Choice | Options | Why |
|---|---|---|
| A site with fewer than three failure domains | All store nodes, or its own and the largest site's (chosen) | With all, each of its calls would need every site |
| A call that crosses sites | One encoder, or one in each site (chosen) | One encoder sends a gateway's raw packets across the link, a third of the call's wire bytes, and stalls a site's capture log while the link is down. Two store the payloads twice: with 10% such calls, blocks took 0.158 bytes per wire byte instead of 0.143. **That is 10.6% more, where the target was 5%** |
| Spreading over three sites | 18+9; a second copy; 4+2 with moved chunks (chosen) | By calculation, 18+9 and 4+2 both take 1.5 bytes per block byte, and a copy 2.1. Moving four of six chunks needs no new code for parity, and sends one byte per block byte. Only this was built |
| A kept call | The site of the API node, or of the original (chosen) | The first was built first. The simulation then found a call that was unavailable without a site that it never touched |

## The first run on separate machines

`bench/fleet/21_machines_3_sites.json` with seed 2101: 600 calls and 170,000 observations/s on virtual machines, with round trips of 30, 60
and 80 ms, 100 Mbit/s between sites, an MTU of 1,500 and CUBIC. From 146 s the links lost 0.5% of the packets in each direction, and
at 215 s site3 was cut off. Each site had two fetching clients.

| Figure | Result |
|---|---|
| Bytes between sites per wire byte, without fetches and without TCP and TLS overhead | 0.0065 |
| Disk bytes per wire byte with 4+2 segments, without the index | 0.23, or 0.153 before parity |
| Late fragments before the cut | 0 of 66,361 |
| Calls inside the other two sites that ended after 150 s | All 1,929 exact, and sealed within 50.8 s |
| 700 sampled calls of all sites, after the link returned | No missing packet and no gap. 86 were sealed late, and two fetches took over 5 s |
| Fetch p99 from the three sites, without loss, of calls under 90 s | 431, 359 and 520 ms |
| The same with loss, of calls under 120 s | 1,585, 1,198 and 1,640 ms |

It showed three faults that the simulation could not, because its links had no bandwidth and its client no HTTP server.

- **`unavailable` took up to 60 s.** After the first slice had failed, the download read the next batch, with three retries per
  slice, before it answered. A call whose first slice was in a reachable site got status 200 and a truncated body. The reader now stops at
  its first failure, and waits for one block of each segment before the first byte.
- **The returning index replica never caught up.** It requested 4,096 rows at once on a connection whose window was 8 packets,
  timed out after 10 s, and requested them again behind the abandoned responses. Lookups shared that connection. Repair now has its own
  connection, and a window that follows the link's rate.
- **CUBIC suits neither idle nor lossy long links.** It restarts from 10 packets after each idle period. Long connections now use BBR.

## The second and third runs

Seed 2103 repeated the conditions with those fixes. Site3 was cut off and lost power at 193 s, and the busiest relay, in site1, was destroyed
at 200 s.

| Figure | Result |
|---|---|
| Fetch p99 from the three sites, without loss; with loss | 283, 262 and 426 ms; 595, 473 and 819 ms |
| `unavailable` for site3's calls: p50, maximum | 0.85 s, 4.8 s. One download that was running at the cut was truncated |
| Late fragments | 0 of 55,037 |
| Calls that ended after 165 s | All 343 of site2 were exact, and sealed within 47.9 s. All 473 of site1 passed with gaps for the relay, within 56.0 s |

With seed 2104 and loss, site3 was without power for 60 s. The cluster was healthy 16 s after its restart, and 700 sampled calls had no
foreign packet and no silent loss. Two were sealed after 60.3 and 61.4 s.

## Why an MTU of 1,500 and CUBIC raised the disk

A late fragment becomes a block of its own, and repeats the payloads of the call's other nodes. In 27 s of the same traffic on the same
links without `site`, 369 of 11,865 fragments were late, 31 mirror sessions failed, and blocks took 0.155 bytes per wire byte, against about
0.14 without delay. That shows the mechanism, but did not reproduce the earlier 0.31. With sites, no fragment crosses such a link.

## Round trips of a fetch

Q is the round trip to the nearest other site, and R that to the call's site. The target of 350 ms is met with Q = 30 ms, and **missed** with
Q = 60 ms or with loss. None of these round trips has been removed yet. The times are from the first run.

| Step | Cost | Measured with Q = 30 ms: p50, p99 |
|---|---|---|
| Token, unless it is `admin.token` | Q | |
| Rows of the Call-ID, coverage, all rows | 3 Q for a root leg's Call-ID, and up to 5 Q for another leg's | 95, 154 ms |
| Audit entry | Q | 33, 38 ms |
| Beside it: the segment's entry unless it is cached, and the blocks | Q, and R for each doubling of the congestion window | 0, 166 ms after the audit entry |

A read of the site's own replica could predict the linked legs, the coverage keys and the blocks. The lookup would then take 2 Q from any
leg, and the blocks would travel meanwhile, for a total of 3 Q or the time of the blocks.

The p99 rises during every such run because longer calls become fetchable later. It was 388 ms for calls under 30 s and 444 ms for those
under 60 s, while the p50 per interval stayed at 163 ms. [The 400-machine run](download-size.md#cause) had the same cause, so
`bench.fleet fetch` now groups its times by call duration and by step.
