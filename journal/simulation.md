# What the simulation found

## Release 0.4.0: drawn plans

The simulation of 0.3.0 passed although that release lost packets with a one-hour outage or a wrong clock at boot, because its faults
were short, sequential and on one node. Now a seed draws the whole [plan](../docs/development/simulation.md#plans), and the lookups use the
API's own `not_found` logic.

An idle hour of a running cluster costs about 1.7 CPU-seconds, nearly all in heartbeats and polls. Skipping those would skip the
code under test, so only 0.1% of the seeds keep a cluster running through a day-long fault. Longer times come from a `blackout`,
in which no node runs. A seed takes 3 to 4 CPU-seconds.

### Sweeps

Each sweep has new seeds. A seed that exceeded the sweep's wall time limit was not checked to its end.

| Commit | Seeds | With a violation | Over the time limit |
|---|---|---|---|
| b6d5648, nearly the product of 0.3.0 | 371 | 71 (19%) | 6 |
| 10c61ce | 1,800 from 1000 | 81 (4.5%) | 8 over 60 s |
| c33ab3f (attribution by elimination) with local changes | 4,000 from 3000 | 290 (7.3%), 195 of them from one alert that never ended | 19 over 60 s |
| d4beae2, with uncaptured nodes and more call features | 4,000 from 10000 | 83 (2.1%) | 32 over 40 s |
| 0f744f0 | 7,946 from 20000 | 73 (0.92%) | 33 over 40 s |
| b117ba5 | 19,838 from 30000 | 126 (0.64%), about 60% of them with an address move | 14 over 240 s |
| e6fe47b | 20,000 from 100000 | 117 (0.59%), 63 of them with an address move | 25 over 180 s |
| 1ab0eaa | 16,000 from 1000000 | 23 (0.14%) | 33 over 100 s |
| 2ccfc1a | 20,000 from 3000000 | 75 (0.38%), about 45 of them from one new rule for `address_moved` gaps | 37 over 120 s |
| 48540b5, with the new data path and block format | 20,000 from 4000000 | 33 (0.17%) | 27 over 150 s |
| 74f7af9 | 18,929 from 5000000 | 30 (0.16%) | 12 over 150 s |
| 0a53d9d | 20,000 from 6000000 | 20 (0.10%) | 7 over 420 s |
| 263cbfa | 20,000 from 7000000 | 34 (0.17%) | 11 over 240 s |
| The same, with withheld packets stored after 5 s | 20,000 from 8000000 | 16 (0.08%) | 12 over 200 s |

The aim was 20,000 seeds without a violation, and it is missed. Seeds with a foreign packet or a silent loss fell from 46 at
e6fe47b to 10, 8, 3, 5, 2, 4 and 4 in the later sweeps, so that rate has stopped falling. The sweep of 0a53d9d had 705,567 calls and
1.0 billion observations, of which 0.0034% were withheld without an outage. One seed of 2ccfc1a lost sealed data, because a repair
shortened a segment.

### Violations

Most fixes are described in the journal of their module, and have a plan in `tests/simulation/plans/`. These are the others.

| Violation | Cause | Fix |
|---|---|---|
| Silent loss | A node gave a receipt for a binding from before the start of its state | No such receipt, and a receipt has its binding's time |
| | An outage hid an offer, a node's SIP role or the dialog of a transfer; a parent leg was shed | Each gives a gap |
| | An outage hid a call's start or end for over 4 hours | The gap extends for a day |
| False `not_found` | The call's records arrived between the lookup and the read of the coverage | The lookup is repeated |
| | Lagging nodes were cut from a list of over 100 outages | They are listed |
| Duplicate packets | A retained track was emitted again for another leg of its call | An emitted packet keeps its leg |
| Dump shrank silently | A deletion was interrupted | A `deleted` gap |
| Needless gap | A restart lost the memory copy of packets that were already emitted | The checkpoint has their ranges |

### Checks that were wrong

- Too weak: any outage excused every later `ambiguous` gap of a call. Such a gap must now start within 10 s of the outage.
- Too weak: the simulation built its own `not_found` answer, which hid both false ones above.
- Too strict: no packet passes between a machine and its standby, so their observations have no causal order.
- Too strict: an outage just before a call can hide another possible parent of its leg, which then must stay unlinked.
- Too strict: a node cannot register a moved address without etcd, so the outage of a move lasts until etcd returns.
- Too strict: the final check could precede the last revision of a call whose end was missed. It now waits until 60 s after the
  reported end.
- Too strict: [an earlier call with the same Call-ID](bugs/check-selects-earlier-call.md) was checked as the later one.
- Too strict: [a repeated message](bugs/check-matches-missed-copy.md) was taken for its missed first copy.

### Not solved

The foreign packets and silent losses of the last three sweeps are fixed, each with a file in `bugs/`. Seeds 6000757, 6019100 and 7005734
stopped failing without a diagnosis, and the first two failed again: [6000757](bugs/fragmented-invite-is-stored-twice.md) is open, and [6019100](bugs/backlog-appears-after-recovery.md) is fixed. Seed 12 shows [a needless gap](bugs/empty-range-gives-gap.md) with some timings.
Any change of timing can make a seed miss its bug, so each of these has a unit test that expects the failure:

| Violation | Seed | What is known |
|---|---|---|
| `changed_dump` | 9100421 | After two index nodes are destroyed, a call [gains `index_rows_lost` gaps](bugs/two-lost-replicas-add-gap.md). Its packets stay the same |
| `needless_gap` | 5005442 | [`unknown_address` in a partial partition](bugs/delayed-binding-gives-unknown-address.md) |

A sweep on 7bef312, before its last rebase, had no foreign packet and no silent loss in 824 drawn plans from seed 9100001, or in 209 runs
with `--sniffer-faults`. That is too few to show a lower rate than before. Seven plans failed: three with a needless gap (9100003, 9100084 and
9100641), two with `changed_dump` and two with `no_recovery`. So did seed 910057 of `all_features`, with a needless gap. Another 17 plans
exceeded 15 CPU-seconds and were not judged.

These are known from earlier sweeps, or from reading the code:

- A call of 4 hours takes 5.2 to 5.6 s to fetch on slow links (1011645 and 5014780).
- A call whose end is uncertain can be sealed on the timeout before its tail is published. That revision has `not_yet_published`
  gaps. Waiting instead would miss the 60 s whenever the earlier end is the true one.
- If an outside relay forwards a stale sender to a node that is cut off, the report reaches the proxy too late to give a gap.

The simulation itself has these limits:

- Timeouts and recovery paths are counted by their log messages, alerts, gap reasons and end reasons, not by probes in the code.
  No seed reaches `hold_timeout`, and only a fixed plan reaches `dialog_timeout`.
- Every proxy is captured.
- About 0.05% of the seeds exceed the time limit of a sweep, which then does not judge them.
- No plan sets a separate retention for media, or has enough failure domains for a wide segment.

## Release 0.3.0: sequential faults

A run injects three faults, each once the cluster reports no problem, and then destroys two machines. It takes about
3 to 5 CPU-seconds. The faults have their own random source, so a seed keeps its schedule when the nodes' code changes.
With a shared source, I could not tell whether a fix had worked or the seed had only changed its faults.

### Sweeps

Failing seeds of seeds run. Each row has the fixes for the rows above it.

| Commit | `ordinary_calls` | `difficult_calls` | Ordinary, `--overload` | Difficult, `--overload` | `all_features` |
|---|---|---|---|---|---|
| 6a6a108: 15 kinds of fault, one machine destroyed | | 5 of 100 | | | |
| e394187 with 21 kinds, and any withheld packet as a failure | 71 of 590 | 141 of 764 | 81 of 414 | 118 of 369 | 33 of 89 |
| 2549e3d: 22 kinds | 11 of 598 | 52 of 1,248 | 16 of 362 | 36 of 581 | 13 of 128 |
| c8d3ee4, the seeds of `make test` | 0 of 150 | 0 of 150 | 0 of 30 | | |
| The next fixes, new seeds from 2001 | 0 of 60 | 2 of 400 | 0 of 60 | | |
| eec325f, the seeds of `make test` | 0 of 150 | 0 of 150 | 0 of 30 | | |
| dce40a1, new seeds from 3001 | 0 of 300 | 0 of 300 | | | |
| b289569, new seeds from 5001 | | | | 2 of 150 | 2 of 150 |
| f52541a, seeds from 1, with stricter overload checks | 0 of 150 | 0 of 150 | 0 of 100 | 3 of 150 | 2 of 100 |
| 6f75def, the seeds of `make test` and new seeds from 8001 | 0 of 150 | 0 of 150 | 0 of 30 | 0 of 115 | 2 of 111 |

No failure in 600 new seeds bounds the rate at about 0.5%, so the aim of well under 1 in 1,000 is not shown.

A later sweep ran 2,192 seeds from 20000 to 22256 on nine commits from 00395d1 to 5c56279, each with the fixes so far. Most faults
of a default run miss the traffic or hit a node that sees none, so `--sniffer-faults` was added. Failures did not become rarer
during the sweep, so the last two rows will find more.

| Scenario | Failing seeds |
|---|---|
| `ordinary_calls` and `difficult_calls`, with and without `--overload` | 0 of 821 |
| `all_features` | 2 of 226 |
| `all_features`, `--overload` | 6 of 126 |
| `--sniffer-faults`, mostly on random mixes | 15 of 1,019 |

### Violations

Seeds are of `all_features` (a), `difficult_calls` (d) or `ordinary_calls` (o), at the commit where they were found.
Those marked r had `--sniffer-faults` and a mix that a script drew for the seed: `all_features` with six features at 50%, 20
calls for 60 s, and one or two nodes per role. The script is not in the repository.

| Violation | Seeds | Cause | Fix |
|---|---|---|---|
| Sealed data lost | o1079, d30 | An open segment counted as intact for 10 minutes, so disk faults accumulated | The auditor closes it on its holders. Status reports unverified and unrepaired data |
| Lost with two machines | d90081, d121164 | A writer that distrusted most holders wrote 1+1 | It fails, and senders choose another |
| Silent loss | d91, o130066 | Coverage that trailed its fragments was published while they were deferred | Live coverage starts after the deferred range |
| | o37, o50095 | A gap was resolved before the fragment of another leg of the call was stored | The record names the owners |
| | o130019 | Filters were taken as installed at packet time during a backlog | The engine is told its lag |
| | o50150, d81068 | A loss at the end of a backlog prevented links before it | The tracker gets a loss when its time is reached |
| | d10024, d1088, d21 | A stale sender after an outage, or before its filter | Gaps through the tail |
| | d110036 (overload) | A shed filter hid a stale sender with the same SSRC | No filter while another call's stream matches |
| | o130149 | A call known only by its media had no gap on its proxy | A gap on every sniffer |
| Foreign packets | d1047, d10062, d150004 | An unconfirmed binding, or an empty upstream answer, counted as evidence | Neither counts |
| | d61004 | A call without a BYE took a new stream on its addresses in a partition | Ambiguous after 30 s |
| | d11151, d61072, d2299 | T.38 or RTCP took the verdict of an earlier or later call with the same key | Ambiguous, or the sender is asked |
| Not sealed in 60 s | d10015, d58, d120, d2362 | No BYE, and no node that could see the silence; or a node missed the answer or the end of a hold | The call ends as `capture_lost` |
| Revision of a complete call | d10146, d11126 | An isolated mirror took over; a gap long after the last media | A mirror must reach another node; such gaps are ignored |
| Needless gaps | d25 | The mirror was not among the three candidates asked | Sixteen are asked |
| | o84, o106 | Gaps from a takeover or a checkpoint had keys that nothing resolved | One key per stream and slice |
| | 122 of 783 overload seeds | Any call on the addresses of a shed call got a `shed` gap | Only with the same SSRC |
| Shed call with a wrong start | o110134 (overload) | A relay refused it at the time of its backlog | The time of the peer's item |
| Lookup failed | o9 | A replica failed during a shard move | The lookup waits up to 4.5 s for the new replica |
| Fetch over 5 s | o80105 | A cached segment entry named a destroyed holder | Reloaded after 100 ms |
| Foreign packets | d138 (overload) | A relay with a backlog took its own time for the start of a later call | The start in the peer's item |
| | a36 | A relay that had lost media answered that it never sees the stream | It does not answer after a loss |
| | a8008 | A partitioned relay that had reported no forwarded copy yet counted as a media endpoint | An endpoint must see the SIP |
| Silent loss in one revision | a8008 | A relay named the receiver of stale media 15 s after its coverage | It does so at the verdict |
| Revision changes without new data | d44 (overload) | A sealed call with a late refusal has no end record, so its end followed the coverage | It ends at its last evidence |
| Needless gaps | d5060, d5082 (overload) | A shed filter could match the next call with the same SSRC | It matches a range of RTP timestamps |
| | a5097 | A forwarded copy was evaluated before its original | Received streams come first |
| | a5086 | An outage before a leg's last state counted as a missed BYE | Only later ones count |
| | a66 | A takeover expected a receipt for an attribution that it never sent | The expectation is void once the log continues |
| Foreign packets | a20223 (overload) | A paused stale sender lost its conflict with the next call when the RTP that it continued expired. A unit test showed the same for RTCP, without any fault | That RTP counts as lost evidence |
| | r20834 | A gateway extended a relay's verdict to RTCP from the relay's outage | All RTP with that SSRC must agree |
| | a21356 (sniffers) | After an outage, identical RTP from another host continued an ended call | Ambiguous while bindings are missing |
| | a22172 (overload) | An ICMP error for lost media followed the previous call's RTP on the same addresses, before its binding arrived | The same |
| | r22067 | An outage hid a rejection and the next INVITE with that Call-ID, whose child joined the first call | The numbers must be equal |
| Silent loss | r21145 | Two pending calls had the parent's Call-ID, so the child joined neither | The numbers decide, or all get a gap |
| | r21226 (overload) | A B2BUA passed a refusal upstream after the first proxy had removed the leg | The B2BUA publishes it |
| | a22076 (sniffers) | A gateway reported a transfer's link before the proxy read the INVITE, so only the gateway published it | Both do |
| | a20844 (sniffers) | Only the receiver of withheld stale media reported its gap, and the seal did not wait for it | The relay reports it too |
| Start after the end | a20359, a21775 (overload) | The start was the proxy's first message, here a retransmitted BYE | The first evidence of any leg |
| Not sealed in 60 s | r20774, r21362 | A retransmitted BYE after an outage counted as activity | The timeout starts at the end of the media |
| Needless gaps | a21198, r21696 (overload) | The shed filter of identical RTP, or of a later call | Neither counts |

For open segments, a lease that the writer renews in the catalog was also written. It allows repair after 45 s, and
never ends for an idle writer. Closing the chunks on their holders needs no catalog writes.

Sealing a call whose only media node is down also seals such calls that are still in progress. They have an `end_missed`
gap, and get a new revision at their BYE.

### Checks that were wrong

- A later call that reused the Call-ID within a second was taken for a call that had been missed (d150080).
- The reverse too: the last two packets of a call were taken for a missed call that reused its Call-ID (r20524).
- The final check could precede a seal deadline that the checker itself allowed (a20456).
- I first failed a run for any withheld packet without an outage. That is stricter than the promises, and about 3% of
  the seeds still failed it. The test now asserts the limit of 0.1% over all seeds. Measured: none in 60 ordinary
  seeds, and 0.0067% in 403 difficult ones.
- Under overload, a fault can delay a refusal until the call is sealed. Its `shed` gaps are then accepted, as is a shed
  call that becomes sealed because one of its legs already was. With overload and faults together, 0.38% of the
  observations of sealed calls were in gaps without an outage (65 seeds), which the test does not bound.

### Not solved

- In a8029 at 6f75def, a B2BUA's sniffer lost its state and missed the CANCEL of a ringing call. The call was not sealed
  60 s later, although its outgoing leg had ended. Gaps from the next calls on its ports counted as activity, because only an
  end of the same leg could end an unanswered one. Any leg's end now does, if the node missed that time.
- In a21918 (overload), a shed call's sender continued on the addresses of the next call. That call got the documented `shed` gap
  for a continued SSRC, which the simulation rejects in a call without a fault. That seed now draws other traffic and passes, so the case is not shown.
