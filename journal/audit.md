# Independent audit

The product, its generator and its checker were written together, so they can share a mistake. `tests/audit` was written
by a model that wrote none of them, from the five promises and the manual. It read the product's source only after the
check had run, and then wrote some of the fixes below. [docs/testing.md](../docs/development/testing.md#independent-audit) has the
commands.

## Promises

| Source | Promise | Violations that the check reports |
|---|---|---|
| Promise 1 | A call is sealed within 60 s of ending | `late_seal`, `sealed_in_progress` |
| Promise 1, index | A sealed dump survives a machine, stays sealed and only gains packets | `state_regression`, `dump_shrank`, `unverified_call` |
| Promise 2 | No packet of another call | `foreign_packet`, `wrong_legs` |
| Promise 3, api | Each missing packet is in a gap with node and time range, also in the file | `silent_loss`, `gap_not_in_file` |
| Promise 3, api | `not_found` names the outage, and never stands for a failure | `outage_not_named`, `wrong_not_found` |
| Promise 4 | A fetch takes under 5 s; an unsealed call says "not yet sealed" | `slow_answer`, `unavailable`, `invalid_answer` |
| Promise 5, overload | Only overload sheds; it sheds whole calls and marks them | `shed_without_overload`, `unexplained_gap`, `invalid_answer` |
| Promise 5 | Capture never slows signaling | `signaling_slowed` |
| README | Any leg's Call-ID gives all legs and media | `wrong_legs`, `silent_loss` |
| api | Each observation once, byte-exact, with interface and direction | `duplicate`, `malformed_dump`, `wrong_packet_count` |
| api | One revision always has the same bytes | `unstable_revision` |
| api, architecture | Node order, causal order and times hold, also across clock steps | `node_order`, `causal_order`, `decreasing_time`, `wrong_timestamp` |
| attribution, architecture | A failed node or etcd gives no gap in other calls; at most 0.1% is ambiguous | `unexplained_gap`, `excessive_gaps` |
| api | Tokens, scopes and revocation apply on every node at once | `invalid_token_accepted`, `valid_token_refused`, `scope_exceeded` |
| api | Every download, search, view and modification is in the audit log | `download_not_logged`, `action_not_logged` |
| index | Search finds a call, also a shed one, by either number; a deleted call is hidden at once, also a kept one | `wrong_search_result`, `deleted_call_returned` |
| api | The pages of a search have each call once, newest first | `wrong_listing` |
| guarantees | A kill, pause, partition or disk fault loses nothing; a power loss at most the 250 ms before it | `unexplained_gap`, `excessive_loss` |
| api | A manifest has the call's numbers, final status, times and end reason | `wrong_metadata` |
| api, cli | pcap, `deduplicate`, `signaling_only`, audio, the ladder, an `id` and a pasted Call-ID agree with the dump | `wrong_view` |
| api | Any node keeps a call and creates or revokes a token | `modification_refused` |
| guarantees | A call that a lookup has found stays found | `state_regression` |
| findings | Audio to a wrong address is reported; a gap is never evidence of a fault | `missed_finding`, `false_finding` |

These promises are not audited: speed at the full load of 60,000 calls; survival of two lost machines; scrubbing; repair
after 5 or 10 minutes; retention; adding and removing index nodes; credential rotation; the detection of other audio faults;
search by time, status, node or finding; zstd downloads; status, metrics and the web page; the command-line clients and
`split`; SIP over anything but UDP and IPv4; calls without a BYE; relay control; linking rules other than Call-ID and `X-CID`;
stated limits; data of release 0.1.0.

## Method

Twelve virtual machines of 2 cores are 2 proxies, 3 relays, 2 gateways, 3 index nodes and 2 store nodes. All but the
proxies store data. A 13th runs etcd and the clients. The load is 20 new calls/s, and an overload adds 30 calls/s through
one node, against configured budgets of 220 calls or 40,000 observations/s. Calls have failover, B2BUA legs, NAT, early
media, re-INVITEs and stale senders, and ports are reused after 0.4 s. Relays see neither SIP nor control.

Clients send each request to a random node, failed ones included, and store every answer. They query each call while it
runs and around its seal, and every Call-ID after the faults. Each single request to a working node must succeed. In runs 1 to 5,
faults overlap, which is harsher than the promise of one failed machine. A power loss drops unsynced writes and the pinned
rings, but does not reboot the kernel. `signaling_slowed` compares the time to send a SIP frame on a captured and on an
uncaptured interface.

## Runs on separate machines

| | Run 1 | Run 2 |
|---|---|---|
| Commit; seed | 189e997; 2630 | ef7afd8; 541006 |
| Traffic; calls; requests | 250 s; 6,100; 48,873 | 110 s; 2,550; 22,391 |
| Power loss | relay, proxy, gateway, index, store | |
| Destroyed and replaced | relay | proxy |
| Partition; one-way partition | proxy; index | relay, index; gateway |
| Pause | index, relay | store, index |
| Slow disk; full disk; old disk | relay, index; gateway, index; none | gateway; proxy, relay, store; index |
| Clock step of an hour | relay, proxy, index | gateway, index, store |
| etcd down; overload | 80 s; relay, gateway | none; proxy |
| Revisions compared | 6,551 | 3,302 |
| Observations of calls with no failed node; missing | 3,309,354; 0 | 1,090,029; 0 |
| Seal delay p50, p99, maximum | 46.2, 56.0, 60.2 s | 48.4, 56.1, 57.0 s |
| Fetch p50, p99, maximum, with the TLS handshake | 69, 256, 709 ms | 92, 326, 841 ms |
| SIP send p99, overloaded and uncaptured | 63 and 35 us | 141 and 20 us |
| Violations | `foreign_packet` in 4 calls, `silent_loss` 2, `shed_without_overload` 346, `late_seal` 1, `sealed_in_progress` 1 | `silent_loss` 1, `node_order` 1 |

## Repeats on one machine

The last repeat before release 0.1.0 ran on one machine. A scratch script of this audit continued after
`cluster up` had failed, expanded an empty path to `rm -rf /*`, and deleted system directories of the development
machine. Virtual machines could not be started after that. The script was never in the repository.

Runs 3 to 5 have the same 12 roles in network namespaces, with clocks up to 80 ms apart: 200 s at 16 calls/s and two
overloads, 4,020 calls in all. Each has 15 other faults: SIGKILL with lost rings (proxy, relay, gateway), SIGKILL (index,
etcd), an empty disk (proxy, relay, index, store), a partition (proxy, index, store), a one-way partition (relay) and a
pause (proxy, index). This audit therefore did not test the final code with lost unsynced writes, slow or full disks, or
clock steps.

| | Run 3 | Run 4 | Run 5 |
|---|---|---|---|
| Commit; seed | 1e8d988; 150946 | f090f62; 641338 | 4b0d8fd; 496530 |
| Requests; revisions compared | 32,326; 4,156 | 32,731; 4,293 | 32,346; 4,190 |
| Observations of calls with no failed node; missing | 3,053,868; 0 | 3,264,612; 0 | 3,114,321; 0 |
| Seal delay p50, p99, maximum | 45.5, 55.3, 55.7 s | 45.6, 55.3, 55.6 s | 45.4, 55.2, 55.6 s |
| Fetch p50, p99, maximum | 75, 333, 1,074 ms | 29, 255, 634 ms | 36, 241, 721 ms |
| SIP send p99, overloaded and uncaptured | 69 and 9 us | 61 and 9 us | 92 and 15 us |
| Violations | `deleted_call_returned` 1, `sealed_in_progress` 1 | None | None |

Runs 4 and 5 have the same product source. The two open violations below did not occur in them, but can recur.

## Repeats on separate machines after release 0.1.0

Another model, which had written none of the product or the check, repeated the audit and extended it. It wrote the fixes
for what it found. The machines and load are those of runs 1 and 2, except that the client has 8 cores. One node fails at a
time, and the plan's fault times are replaced by the recorded ones before the check. The last fault destroys an index
node for good, so the sweep runs without it. Disks, clocks and etcd do not fail in these runs.

| | Run 6 | Run 7 |
|---|---|---|
| Commit; seed | 483e90d; 80107 | 42a5f2e; 417903 |
| Traffic; calls; requests | 300 s; 6,500; 54,389 | 360 s; 8,300; 71,773 |
| Power loss | relay, proxy, gateway, index | relay, proxy, gateway, index |
| Destroyed | relay, index | proxy, gateway, index |
| Partition; one-way partition | proxy, gateway; relay, index | relay, index; proxy, gateway |
| Pause; kill | relay, index; proxy, gateway | proxy, gateway; relay, index |
| Overload | relay | gateway, proxy |
| Revisions; views compared | 6,848; none | 9,020; 1,824 |
| Observations of calls with no power loss or destroyed node; missing | 9,622,341; 0 | 8,522,919; 0 |
| Longest loss before a failure, in calls already answered | 24 ms | 66 ms |
| Seal delay p50, p99, maximum | 45.4, 55.9, 56.1 s, without one call of 363 s | 45.5, 56.0, 56.1 s |
| Fetch p50, p99, maximum, with the TLS handshake | 59, 232, 729 ms | 62, 241, 916 ms |
| SIP send p99, overloaded and uncaptured | Not measured: relays see no SIP | 129 and 28 us |
| Violations | `late_seal` 1, `wrong_listing` 1, `false_finding`: `foreign_stream_forwarded` in 52 calls and `foreign_stream` in 6 | `unexplained_gap` 1 |

A call whose proxy failed during its setup counts its observations once per Call-ID. A failure's start is the time of the
command that injected it, up to 0.6 s before it took effect, so the loss before it is a lower bound. Seeds 12 to 17 below
ran between these two runs.

## Repeats on separate machines after release 0.2.0

A third model repeated the audit on the machines of run 6, now with every kind of fault, and wrote the fixes for what it
found. Each run is on the commit in its column. One node fails at a time. Clock steps of an hour, the etcd outage and overloads overlap
the other faults. A slow disk has 1 MiB/s and 10 or 20 operations/s. An old disk is a copy from 2 to 4 minutes earlier. A corrupt
disk has 64 random bytes in every 50,000 of each file over 64 KiB, written while the node runs.

Run 10 starts on 0.2.0 and upgrades one node at a time during its first 216 s. It also adds 52 store nodes in one failure domain
and decommissions them 40 s later, so from then on the cluster has the 64 members at which requests travel through hubs.
Runs 11 and 12 add and decommission those nodes too, after 135 and 307 s.

**Run 12 has the product source of release 0.3.0 and found no violation.** Three of the four runs before it found faults that
all earlier runs and tests had missed, some in one call of 10,000, so one clean run does not exclude others.

| | Run 8 | Run 9 | Run 10 | Run 11 | Run 12 |
|---|---|---|---|---|---|
| Commit; seed | 00395d1; 219382 | f0a287b; 197841 | 58b96da; 139603 | bd85533; 369720 | afd0a14; 448820 |
| Traffic; calls; requests | 530 s; 11,700; 99,051 | 490 s; 10,900; 93,647 | 470 s; 9,900; 85,522 | 370 s; 7,900; 69,039 | 570 s; 12,500; 107,924 |
| Power loss | relay, proxy, gateway, index, store | relay, proxy, gateway, index | relay, both proxies, gateway, index | relay, each proxy twice, gateway | relay, one proxy twice, gateway, index, store |
| Destroyed | relay, index | proxy, index | index | index | relay, index |
| Partition; one-way partition | proxy, index; relay | relay; proxy | proxy; index | both proxies, relay, gateway; proxy | proxy, index; relay |
| Pause; kill | index, proxy; gateway | gateway, relay; index, relay | index, relay; none | proxy, gateway; none | index, proxy; gateway |
| Slow disk; full disk | relay, index; gateway, index, proxy | proxy; relay, store | index; index | | relay, index; gateway, index, proxy |
| Old disk; empty disk; corrupt disk | store, index, relay; none; store | proxy, gateway; index, relay; index, relay | | none; proxy; none | store, index, relay; gateway, index; store |
| Clock step; etcd down | relay, index, proxy; 95 s | gateway, index; 38 s | | none; 50 s | relay, index, proxy; 85 s |
| Overload | proxy, relay | gateway, relay | proxy | relay | proxy, relay |
| Revisions; views compared | 11,955; 2,736 | 11,432; 3,169 | 10,271; 3,023 | 8,946; 2,092 | 12,878; 3,740 |
| Observations of calls with no power loss or destroyed node; missing | 22,701,015; 0 | 18,592,608; 0 | 17,371,269; 58 | 8,222,769; 0 | 22,817,247; 0 |
| Longest loss before a failure | None | 67 ms | None | 21 ms | 67 ms |
| Seal delay p50, p99, maximum | 45.0, 55.6, 56.1 s | 45.0, 55.8, 56.2 s | 45.0, 50.5, 52.1 s | 46.1, 55.4, 56.1 s | 45.0, 55.6, 56.7 s |
| Fetch p50, p99, maximum, with the TLS handshake | 73, 257, 945 ms | 69, 218, 1,112 ms | 78, 267, 1,038 ms | 74, 252, 840 ms | 66, 232, 1,283 ms |
| SIP send p99, overloaded and uncaptured | 137 and 31 us | 42 and 17 us | 105 and 25 us | Not measured | 93 and 16 us |
| Violations | `wrong_search_result` 1 | None | `foreign_packet` in 1 call, `unexplained_gap` 1 | `shed_without_overload` in 53 calls | None |

The first check of run 8 also reported 140 failed or slow requests. A script had left the pauses, restarts and disk faults, and the
auditor one partition, out of the list of injected faults. The table has the check of the same record with the complete list.

## Development runs on a local cluster

| Seed | Calls | Faults | Violations of the product |
|---|---|---|---|
| 1 | 80 | None | None |
| 2 | 280 | Proxy and relay killed | None |
| 3 | 520 | Proxy, relay and gateway lose their rings | `silent_loss` 1, `outage_not_named` 1 |
| 4 | 440 | Proxy partitioned | `outage_not_named` 4 |
| 5 | 600 | Relay and index partitioned, proxy paused | None |
| 6 | 1,200 | Three overloads, index paused | `unexplained_gap` 11 |
| 7 | 600 | Proxy loses its rings five times | `silent_loss` 1 |
| 8, 9 | 840 each | Proxies return with empty disks | `silent_loss` 3, `late_seal` in 3 calls |
| 12 | 2,450 | Lost rings, partitions, a pause and an overload | `excessive_loss` in 2 calls, `false_finding` in 5 |
| 13 | 2,000 | Proxies lose their rings four times, and four other faults | `false_finding` in 9 calls |
| 14 | 1,680 | Seven partitions, pauses and kills | None, and no gap |
| 15 | 1,680 | Lost rings six times, and a partition | `false_finding` 1 |
| 16 | 2,600 | Eight faults on sniffers, of six kinds | None |
| 17 | 2,000 | A proxy and a gateway are down for 45 s | None |
| 18 | 2,320 | Proxies lose their rings five times, with two partitions and a pause | `shed_without_overload` in 10 histories. None with the same seed after the fix |

## Violations of the runs above

| Violation | Cause | Outcome |
|---|---|---|
| `foreign_packet`, up to 665 in a dump | A proxy restarted while its mirror was down, and began a new log. It reported its outage only in periodic updates of its first 10 s, so any other first update confirmed bindings whose BYE it had missed. This is inferred from the log and reproduced in a unit test; the updates were not recorded | Fixed: every update carries that loss. `LostStateTest` |
| `silent_loss` of a parent leg | A B2BUA's coverage resumed between its INVITE and that INVITE's arrival at the gateway | Fixed in the gap rules |
| `silent_loss` before an outage | A leg that could not be linked had gaps from the outage on, but its parent began earlier | Fixed in the gap rules, after run 2's commit |
| `outage_not_named` | `not_found` named a node only once it lagged by 20 s | Fixed: it lists every unpublished range. `NotFoundNamesANodeThatFailedSecondsAgo` |
| `shed_without_overload` | Calls whose BYE fell in a gateway's outage kept counting toward its call limit | Fixed. `CallWhoseByeMayBeInASignalingLossStopsCounting` |
| `late_seal`, up to 67 s | A B2BUA missed the BYE, and gaps from the ports' next calls kept moving the end | Fixed. `GapsOfThePortsNextCallDoNotDelayAnEndThatTheB2buaMissed` |
| `node_order` | Packets of two legs with the same timestamp both had rank 0 | Fixed. `EqualTimesKeepCaptureOrderAcrossLegs` |
| `deleted_call_returned` | A relay published a record after the range of the tombstone, which gave a sealed call with no packets | Fixed. `GapAfterATombstoneDoesNotRestoreTheCall` |
| `unexplained_gap` | A call on a shed call's 5-tuple had a `shed` gap that hid nothing | Fixed independently: the SSRC must be equal too |
| `late_seal`, 363 s, and `wrong_listing` for the same call | A proxy missed a rejection. The gaps from the ports' next calls counted as activity after the outage, so the call waited for the ringing timeout | Fixed: only captured media shows that a call outlasted an outage. `GapsOfThePortsNextCallDoNotDelayARejectionThatTheProxyMissed`, `ResolvedGapDoesNotDelayTheEnd` |
| `false_finding` after a call's end | The end of a binding was lost or late, so the port's next call was a foreign stream | Fixed in the manifest. `ForeignStreamHasPacketsOfAnotherCallDuringThisOne`, `PortsNextCallIsNoForeignStreamWhileMediaTrailsAMissedBye` |
| `false_finding` for a call's own stream | Without the proxy's bindings, a relay took two legs or attempts of one call for two calls | Fixed in the manifest, because only the index knows the final links. A call with a missed setup now loses true findings of these kinds too |
| `excessive_loss`, 17 packets in an `ambiguous` gap | A re-INVITE during a B2BUA's partition. The relay had attributed the stream to the gateway's leg, and took the root's late binding for another call's | Fixed. `CallerThatMovesDuringAPartitionOfTheB2buaLosesNothing` |
| `unexplained_gap` in run 7 | A complete dump had the outage of the gateway of its ports' next call. During a proxy's partition, that gateway reported an `ambiguous` gap in both calls, which made it a node of both even after the gap was resolved. This is inferred from the calls' times; the records were not saved | Fixed after run 7, without another run. `OutageOfANodeWithOnlyAResolvedGapIsNoGap` |
| `wrong_search_result` in run 8 | A relay sees no SIP, so its refusal has no numbers, and it replaced those of the proxy. 160 of the 396 distinct answers about calls that a relay shed had no numbers | Fixed. `SearchFindsACallThatANodeWithoutSipShed` |
| `foreign_packet` in run 10, 260 in a dump | A proxy's outage hid a whole call and the INVITE of the next call on its ports, whose caller had the same host. A binding without a known call start applied to every earlier stream. Unit tests showed the same fault without a stale sender, for equal address pairs | Fixed: such a stream must outlast the binding's start by 5 s and have no rival. `MissedSetupTest`. A sender that outlasts its call by longer than that, on the addresses of a silent party, is still attributed wrongly |
| `unexplained_gap` in run 10, 58 packets | During a proxy's partition, the relay took a failover for a reuse of the Call-ID. The caller's late binding then conflicted with its own call after a re-INVITE | Fixed. `FailoverAndReinviteDuringAPartitionOfTheProxyLoseNothing` |
| `shed_without_overload`, seed 18 | A relay counted calls whose BYE a proxy had missed for 1 to 2 minutes after their media. This is inferred from the call rates | Fixed: they count for 15 s. `CallWhoseMediaStoppedCountsFor15Seconds` |
| `shed_without_overload` in run 11 | The earlier fix did not work on a busy node: a packet between two ticks skipped the recount after a loss. A second loss also made the calls of the first count again. The test fixture ran the timers before every packet, which hid the first cause | Fixed. `CallFromBeforeALossStopsCountingOnABusyNodeAndStaysUncounted` |
| `late_seal`, 60.2 s | Only a partitioned proxy had seen the leg. It was sealed 2 s after the partition ended | [Open](promise-exceptions.md). No other node knows that the leg exists |
| `sealed_in_progress` | A B2BUA was down during setup, so a rejected attempt became a call of its own, and was sealed while the next attempt continued. Its gaps cover the rest | [Open](promise-exceptions.md). Only the B2BUA links legs |

## Changes to the check

These were made after local runs and before run 1. Another model reviewed and accepted them as they are described here.

- It required all Call-IDs of a call to give one growing dump. If the B2BUA failed during setup, the legs are separate
  dumps. Each Call-ID is then checked alone, and each dump must still cover the whole call with packets or gaps.
- The timestamp tolerance is the sum of the emitters' lateness, not the largest, because the merge moves a node's times.
- The client repeats a fetch whose revision changed between manifest and dump, and deletes by every Call-ID.
- Run 1 accepted a `shed` gap that hid no packet, as the manual did. Seven dumps had a `shed` gap. Later runs do not.

These were made during and after run 6. The third model reviewed them: none accepts anything that the earlier check
rejected. `excessive_loss` allows 400 ms, because the clock tolerance adds to the promised 250 ms.

- The last five rows of the promise table and `action_not_logged` are new. Run 6 has no requests for views or `keep`.
- The traffic's relay never followed a re-INVITE, which the product correctly reported in 684 calls of run 6. It now
  ignores 30% of them, and the check requires that finding. Those calls are not counted as violations.

That review found the following omissions. Each change only rejects more, and no other model has reviewed them. Run 8 has no
requests for audio or the ladder.

- A full, old, empty or corrupt disk excused gaps, although the guarantees promise no loss. A full disk also excused shedding on
  any other node.
- Nothing checked the answers to `keep` and to token changes, or the times in a pcap file.
- A deleted call's search result was ignored if its proxy had failed during the setup.
- Only a tenth of the shed calls were searched for. Now all are.
- `not_found` after `not_yet_sealed` was accepted. Runs 11 and 12 reject it.

## Three sites after release 0.3.0

A fourth model, which had written none of the product and changed none of it, ran the audit on 21 virtual machines. Each of three
sites had an index node of 4 cores, and a proxy, three relays and two gateways of 2 cores that also stored data. The round trips
were 30, 60 and 80 ms, the MTU 1,500, and the clocks up to 80 ms apart. These were the audit's first runs with relays that
encode their own calls, the compressed capture log, block format 2 and the new API server.

These promises were added to those above:

| Source | Promise | Check |
|---|---|---|
| guarantees | Promises 2 and 3 hold under any number of faults | Faults overlap |
| sites | While a site is lost, the others' calls are exact, sealed in time and fetchable, and no answer is wrong | Each `unavailable` from a working node is compared with the call's sites. Clients run in every site |
| addresses | Media follows a moving address | `address_move` excuses nothing |
| formats | Derived SRTP and converted payloads are restored exactly | The carrier mix, byte for byte |
| index | A hot shard seals every call in time | 22 rejected calls/s with one Call-ID, about 80 times a shard's share |
| cluster-time | No wrong clock changes a time or expires a call | Steps from -2 hours to 400 days excuse nothing |

Two clusters ran side by side on the same machines, so each fault hit both.

- **Cluster A** carried `bench/fleet/21_machines_3_sites.json`, 600 calls and 172,000 observations/s, and the hot shard. A client in each
  site recorded its answers about 150 calls with `tools/harness/faults`. `callcap-traffic check` judged the revisions that they saw, and every call
  after the faults, while the destroyed machines were still missing.
- **Cluster B** carried `tests/audit` at 12 calls/s, from just before the first fault. It had the address moves, and overloads of 20 more calls/s
  against a limit of 110 calls per node.

Runs 13 and 15 began with 210 s without faults, on links of 100 Mbit/s. That cap was lifted for the faults, because the
clients download uncompressed dumps. **Run 15 has the final C++ source, 0a53d9d.**

| | Run 13 | Run 14 | Run 15 |
|---|---|---|---|
| Commit; seeds of A and B | de654b0; 644240, 190912 | 05e4b44; 77980, 780361 | 0a53d9d; 700836, 569337 |
| Mix and duration of A | Carrier, 370 s | First, 120 s | Carrier, 320 s |
| A site | Cut off for 40 s | Cut off and without power for 25 s | Cut off for 30 s |
| Power loss; destroyed | relay, proxy, index; relay, index | gateway, relay; none | gateway, proxy, relay; relay, index |
| Pause; kill; one-way partition | gateway, index, relay; gateway; none | proxy, index; two relays; relay | gateway, index, relay; gateway; none |
| Wrong clock | index, proxy, relay | gateway, proxy, index at its restart | index, proxy, relay |
| Overload; address moves, each there and back | proxy, relay; 4 | gateway, proxy; 4 | proxy, relay; 3 |
| A: calls; observations | 5,817; 60.9 M | 2,248; 18.7 M | 5,037; 52.1 M |
| A: recorded requests; revisions | 4,444; 149 | 2,553; 137 | 3,589; 151 |
| A: longest seal delay | 56.0 s | 56.8 s | 57.7 s |
| A: hot calls, all sealed; longest delay of every 20th | 2,640; 48.6 s | 2,530; 49.4 s | 2,200; 47.2 s |
| B: calls; requests; revisions; views | 2,680; 26,903; 2,540; 733 | 2,240; 19,149; 1,918; 526 | 2,060; 17,379; 1,916; 529 |
| B: histories that ended as `not_captured` | 359 | 437 | 339 |
| B: observations of calls with no power loss or destroyed node; missing, in gaps | 4,723,890; 450 | 2,737,044; 0 | 2,577,507; 0 |
| B: seal delay p50, p99, maximum | 45.2, 56.0, 56.1 s | 44.1, 55.9, **74.8 s** | 45.1, 56.0, 57.2 s |
| B: fetch p50, p99, maximum, uncompressed, across sites and with the TLS handshake | 0.54, 1.56, 2.82 s | 0.45, 1.42, 2.54 s | 0.44, 1.77, **5.11 s** |
| B: SIP send p99, overloaded and uncaptured | 142 and 23 us | 173 and 51 us | 99 and 17 us |
| B: `unavailable` from working nodes; of those, for calls outside the lost site | 3,570; 0 | 548; 0 | 25; 0 |
| Foreign packets, silent losses, changed or shrunk dumps | 0 | 0 | 0 |

[Performance](../docs/operator/performance.md#three-sites) has the figures of run 15 without faults. Per wire byte, run 13 sent 0.0125 bytes between sites and 0.66
in all, wrote 1.11 and stored 0.196. Its fetch p99 was 331, 293 and 521 ms.

| Violation | Runs: calls | Cause | Outcome |
|---|---|---|---|
| The manifest lacks up to 40 s of media that the dump has, and reports `no_audio` or `media_lost_between_nodes` | 14: 3 | A stream's record was published during a hold. A dead proxy in another site kept that range alive as evidence, and the resumed packets extended it | Fixed. `StreamThatResumesWhileAnotherProxyIsSilentHasRecords` |
| False `one_way_audio` on a gateway, also without a fault | 13: 7 | Equal G.729 or AMR frames in both directions made the gateway look like a relay | Fixed. `GatewayThatEchoesARelaysAudioIsNoRelay` |
| `late_seal`, 74.8 s | 14: 1 | Proxy, relay and gateway were all without power at the BYE. The call's end moved to the end of a later `ambiguous` gap | **Open.** Beyond the promise of one failure |
| `unexplained_gap`: `address_moved` on dead nodes that never carried the call, also proxies and other sites | 13: 106. 14: 14. 15: 8 | Almost all of these calls had an address that moved between two healthy relays | **Not fixed.** The guarantees now state it |
| `excessive_loss`: packets from up to 1.6 s before a relay's failure are in an `ambiguous` gap, also on the healthy gateway | 13: 4. 14: 1 | Streams, often of RTCP, whose owner the relay had not yet reported | **Not fixed.** The guarantees now state it, but only for the last second |
| `missed_finding`: no `media_to_wrong_address` | 13: 32. 14: 32. 15: 25 | If only the port is wrong, the finding now needs 10 s instead of 2 s | **Not fixed.** The manual states it. The check keeps its limit |
| `needless_gap` in a first revision, absent from the last | 14: 3 | Two calls that began while their site was down were sealed before their nodes had published the coverage. One had an `address_moved` gap that the checker did not excuse | **Open** |
| `slow_answer`, 5.11 s | 15: 1 | The serving node had 2 cores and was also running A's checker with 8 threads. That is the likely cause, but it was not confirmed | **Open** |
| `sealed_in_progress` | 15: 1 | A B2BUA was down during the first attempt. The caller's audio between relay and gateway, which began 2.4 s after the outage, was also withheld until the call's end | [Open](promise-exceptions.md), as in run 1 |
| False `foreign_stream_forwarded`, 1 s after the call's end | 15: 1 | The proxy missed the BYE of a call on a moved address. Not examined further | **Open** |
| `excessive_loss`, 54 packets in an `ambiguous` gap | 15: 1 | The address moved 0.4 s after the BYE, and the standby withheld a sender that outlasted its call | **Open** |

In A, the checker also missed the findings of 4, 2 and 3 calls with an audio fault, all while nodes failed. They were not examined.

Three kinds of report were errors of the audit:

- Run 13 reported `false_finding` in 1,163 histories. The traffic's RTCP had no report blocks, which by RFC 3550 means that nothing arrives. It has
  them from run 14 on. A device that never sends report blocks would get `no_audio` in the same way.
- Run 13 reported `needless_gap` in 90 calls and 12 recorded revisions. The auditor had guessed the end of an outage 1.1 s before the node's logged start, and all 28
  examples in the reports lie in that second. Later runs take the time from the log.
- Run 14 reported one `wrong_view`. The audio check expected each relay's share of a stream to be contiguous, although the address
  had moved away and back. It now joins the relays' shares, and the saved answer passes.

The clients of A also waited up to 9.5 s for `unavailable` about a lost site's calls, or inside that site, because they let requests to unreachable nodes time out.

Not covered: calls through real Kamailio and rtpengine, for which see the [carrier test](carrier-test.md); packet loss on the links; slow, full,
old or corrupt disks; an etcd outage; an upgrade; a real reboot, so no node lost its confirmed time; spread segments; a site that is lost for over
40 s; moves of proxy or gateway addresses; overload at default budgets; the full load. The scripts that started the clusters and injected the faults are
not in the repository.
