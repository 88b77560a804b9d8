# First independent check of the promises

A model that wrote none of the product's code checked commit 69ac9c1a. It found two bugs: `delete` can erase other calls' audio, and a provisional dump can be
empty without a gap. Both were open when this was written. No dump had a foreign packet, and no sealed dump had a loss outside its gaps.

## Promises

From the brief, `docs/guarantees.md`, `docs/api.md` and `docs/sites.md`. "Any" means under any faults, and "one" while at most one failure domain has failed.

| Promise | Faults | Violations in the record |
|---|---|---|
| A dump has no packet of another call, no duplicate, and a causal order | Any | 0 |
| Each packet that a sealed dump lacks is in a gap, or in a possible gap of a node that the dump does not name | Any | 0 |
| The same for a provisional dump, for packets older than 13 s | Any | 5 dumps: bug 2 |
| A restart, pause, partition, disk fault or clock step loses nothing, and a power loss at most 250 ms | One | 4 calls with one fault, and 24 with several: bug 1 |
| A call is sealed within 60 s | One | 0. The longest delay with several failures was 130 s |
| A call in progress is not sealed | Any | 1, unconfirmed and then revoked, in a site that was cut off. It is a known issue |
| A confirmed seal is final, a revision has fixed bytes, a dump never shrinks, and a found call stays found | Any | 0, apart from the rollback below |
| A fetch is answered in under 5 s, and an unsealed call gives 409 | One | 18, attributed below to the test machine or to a second failure |
| A failure gives `unavailable`, never `not_found`, and `not_found` names the outage | Any | 0 |
| While a site is lost, the other sites' calls are exact, on time and fetchable | One site | 0 |
| Overload sheds whole calls, with node, time and reason, and does not slow signaling | One | 0. SIP sends took 37 µs at p99, and 8 µs without capture |
| Search finds a sealed call or names the missing shards, and the listing has each call once | Any | 0, apart from the rollback |
| A deletion, keep or token revocation holds, and `delete` refuses a kept call | Any | 0, also after the rollback |
| Each download and modification is in the audit log | Any | 0, apart from the rollback |
| The status shows a stopped node as down, and no healthy node as down | Any | 0 |
| The other representations agree with the dump, and findings are true | Any | 1 WAV file and 24 calls' findings, after stalls of the generator |

## Method

`tests/audit/local` runs 22 or 25 nodes in three sites, each with one role, and with the API only on index nodes. Each node has its own ext4 image, wall clock and
boot identity. A power loss drops the link, the unsynced writes, the rings and the write mark. The traffic, its truth and most checks of one call are those of `tests/audit`.
The clients ask random index nodes, failed ones included. They keep about 12% of the calls and delete about 9%, some before the seal, and read those until the run ends.

`falsify.py` changed a clean record in 20 ways, and the checks named all 20.

| Scenario | Calls/s | Calls | Requests | Faults |
|---|--:|--:|--:|--:|
| `single_faults`: one per site at a time, with etcd and an idle sniffer down | 12 | 2,340 | 34,153 | 25 |
| `overload`, with a kill, pause, partitions and power loss during it | 8 to 41 | 3,320 | 43,368 | 9 |
| `site_outages` | 10 | 1,850 | 35,549 | 25 |
| `index_outages`, with a store node and an idle sniffer down | 10 | 1,650 | 27,395 | 21 |
| `cluster_outages`: all nodes lose power, all index disks are rolled back, all nodes pause | 10 | 1,650 | 33,417 | 48 |
| `draw_scenario` 21 to 24, with `--fault-count 36` | 10 | 5,800 | 98,709 | 144 |
| Five reductions and controls of bug 1 | 3 to 10 | 3,025 | 39,787 | 8 |
| Total | | 19,635 | 312,378 | 280 |

A fault counts once per node: 58 power losses, 40 pauses, 26 kills, 24 partitions, 18 one-way partitions, 15 destroyed machines, 22 old, 11 empty, 14 corrupt, 13 full and
11 slow disks, 15 boots with a wrong clock, 10 clock steps and 3 overloads. The successful requests include 68,722 dumps, 8,425 provisional dumps, 26,991 searches, 2,027 keeps,
1,386 deletions, 1,176 token revocations and 3,753 status answers. No node exited by itself.

## Bugs

**1. Deleting a call erases audio of later calls on its ports.** A proxy's sniffer is down for 80 s, and its rings hold everything. Meanwhile four calls reuse the relay ports of
a call that was in progress when it stopped. Their streams are withheld, with that call as a candidate. Deleting it erases those packets, so the four calls lack the caller's audio for good,
inside `late_binding` gaps. `scenarios/deletion_during_proxy_outage.json` reproduces it.

The first guess was a verdict that became final during an overlapping partition, because the kill alone was exact at a lower call rate. The affected calls shared three pairs of ports, and
the previous call of each pair was one that the clients had deleted. The same faults without deletions gave 450 exact calls.

**2. A provisional dump of a call without a captured setup is empty and has no gap.** The proxy and the gateway are without power during the setup, so the BYE is the call's first record.
For some seconds after it, the provisional manifest has 0 packets and no gap, although up to 7,280 packets are over 13 s old. The gaps appear about 20 s later. It occurred twice after the
cluster's power loss, and twice in a reduction to those two nodes. The other three dumps had no `gaps` either, but `possible_gaps` listed outages of their nodes.

## What was not counted as a bug

- **The rollback.** All three index nodes got disks from 60 s earlier, which the guarantees exclude. Afterwards 130 dumps shrank, 38 seals were undone, 15 new tokens were refused,
  and search and the audit log lacked that minute. Lookups of lost calls answered `unavailable`, and the sealed calls that lacked packets had gaps. One manifest had no Call-ID.
- **The test machine** had a load average of 50 to 290 on 32 cores. Of the 18 slow or failed requests, 15 fell within 6 s in which the generator was late too, and the nodes' own timings
  stayed under 2 s. Two came 10 s after a second index node returned. One took 5.2 s, and was not diagnosed.
- **Stalls of the generator** of up to 0.8 s gave true `late_packets` findings, and three `foreign_stream_forwarded` on ports that are reused after 0.4 s. In one WAV file, a stream whose first packet was
  0.3 s late overlaps its continuation on another port by that much. Real jitter could cause that too.
- **A stale sender** was withheld in one call of `single_faults`, which is a known issue.
- **Several failures at once** gave late seals, `unavailable`, and losses inside gaps that, apart from bug 1, began up to 6 s before a node failed. Those were sampled, not all diagnosed.
- **The checker** first reported deleted calls as lost, where a `keep` had failed and the following `delete` therefore succeeded. 370 calls have no checked final dump, 344 of them after the rollback.

## Not exercised

- More than 41 calls/s, calls longer than about three minutes, and separate machines or delay between sites. The timings say nothing about full load.
- Retention and expiry, so no kept call outlived its retention; backup and restore; maintenance, joining and decommissioning; upgrades; the object store.
- SIP over TCP or TLS, HEP, relay control, transfers, reused Call-IDs, address moves, mirror ports and AF_PACKET.
- Failure domains of several machines, parity groups, two lost store disks in one site, a wrong clock on most index nodes, and outages of over 80 s that end.
- Overload of CPU, memory or rings: only the limits on calls and observations were exceeded.
- `withheld.pcapng`, `peer`, `no_payload`, `with_related`, the commands and the page.
