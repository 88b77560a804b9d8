# Review of relaxed checks

## Problem

Several checks were relaxed by their authors while tests failed. This review, by a model that wrote none of them, removed or
narrowed each exemption that could hide a fault, and ran the tests again. The verdicts are model-labelled.

| Relaxation | Verdict | Now |
|---|---|---|
| Checker: `misrouted_in_outage` (8b3eafd) | It excused a silent loss, which the `relay_outage` gap has covered since | Removed. No seed needed it |
| Carrier judge: a fault on the receiver's port needs its own cause | The check was wrong: a relay that latched onto another call's sender sent nothing to that port | `one_way_audio` with `wrong_latch` suffices if tcpdump shows that over half of that direction's audio went to the other sender |
| Simulation: any fault explains a `shed` gap | Too wide: a `shed` gap that hid packets passed without any fault | Only a call with a fault on one of its nodes may have one. The 0.1% bound applies under overload too. Measured: 0.025% in 100 ordinary seeds, and 0.010% in 147 difficult ones |
| Simulation: a shed call may become sealed | Right only for a late link to a sealed leg | It needs a fault and several legs |
| Simulation: a call may be shed although its packets precede the fault that allows shedding | The check was wrong, as a second model agreed: a stopped proxy read the INVITE from its ring 18 s later, when all disks were full (seed 3001662) | The call counts until the end of that fault of the shedding node which contains its start |
| Live: `multiple_matches` is ignored in a call with a fault (97f323d) | **Hid a fault.** Without it, 2 of 1,852 calls were divided in two | Removed. The index joins both legs |
| Live: needless `shed` gaps under overload | **Hid a fault** that has since been fixed | Removed. None in 719 admitted calls |
| Live: needless gaps are ignored in all early revisions (8ff43cc) | Too wide: the cause is a fault's delay of the slices before it | A fault explains gaps from 12 s before it |
| Live: an old or corrupt disk may lose packets at full size (16ebbf4) | Sound: the test stops the relay for longer than its rings last, and the loss must be in gaps | Kept |
| Live: a lateness of 100 s during the fetch flood (70afe42) | Sound: the final check uses the measured lateness | Kept |
| Live: outages start 0.25 or 2 s early, and 1.2 s before an interface is removed | These are the documented loss windows. Only the full-size run shows 250 ms | Kept |
| Live: 40% of the budget is used, instead of 4% of the calls admitted | No promise names a share, and the cost is documented | Kept |
| Checker: an outage explains later `ambiguous` gaps of its calls (9412a84, 70afe42) | No promise is broken, but no test bounds these gaps. One machine fault run withheld 298,255 of 6.2 million observations in them, some also inside other gaps | Kept |

## New relaxations

A call now stays open while its dialog is observed and all its media nodes are down, because sealing it would be wrong for
every call in progress. A direct-media call without a BYE is then indistinguishable from those until its gateway returns,
and 6 of about 490 seeds failed the 60 s check with such a call. For that pair of features only, the simulation starts the
60 s at the end of the gateway's fault. A second model reviewed that change.

An outage during a call without a BYE also explains its later `end_missed` gap (`all_features` seed 20899). The B2BUA had missed
the setup, so the root leg had no attributed media whose silence could end it. A call that continues on hold has the same records,
and needs that gap.

A call whose nodes were all paused at its deadline cannot be in the index by then. The simulation now allows it the documented 5 s,
from the first lookup that finds it (seed 105764). A second model reviewed that change.

A unit test expected 1 s of withheld packets, 18 s after the last media, to move a call's end. In the carrier test such bursts were the
port's next call, and gave about 1 in 3,000 calls a wrong end and false outages. The test now expects that only of a burst that still runs when
the timeout expires. A second model approved this, because the burst stays inside a gap and both outcomes are asserted.

## The upgrade test

It allowed needless gaps in 1% of the calls. Three runs without that allowance had them in 2, 1 and 2 calls, from two causes.

| Gap | Verdict | Now |
|---|---|---|
| `start_missed` before a call whose INVITE is in its dump | **A fault.** A node without state met the dialog under another tag, and linked the real leg to that alias, which became the root | An alias that starts after the answer is always the child |
| `node_down` on a gateway that did not carry the call | The check was wrong. The proxy was down at the BYE, and the gateway held withheld packets of which the call was a candidate. It then really restarted | Explained only inside both that node's injected outage and an explained `signaling_outage` gap on it |

Eight more runs showed three further cases, all in calls that had lost their state on a node.

| Gap | Verdict | Now |
|---|---|---|
| `relay_outage` that starts between two pieces of a `state_lost` gap | The check was wrong: a manifest divides a gap around an `ambiguous` one | The state counts as lost from the first piece to the last |
| A piece of a `binding_not_delivered` gap that ends before the outage | The same division | Contiguous pieces are judged together |
| `ambiguous` gaps that start over 10 s from an outage, with up to 1.2% of the observations | The node without state cannot name the owner. This widens an exemption, and no second model has reviewed it | Explained only while the call has a `state_lost` gap. At most 0.004% remain |

Two of eight later runs had a `node_down` gap of 0.1 s in the last slice of two calls, 70 s after the last restart. In the run whose
manifests were kept, every node of these calls had lost their state, and they were sealed 2 s and 7 s before their real end. Such calls now
[stay open](calls-without-state.md), and the test checks their first revision again.

The test also upgraded a relay last, when no node of 0.3.0 was left to publish its log, and excused 15 s of loss there. It now follows the
manual's order, with a store node last, and allows 0.25 s on every node. The other order still loses those seconds, inside a gap.
A second model reviewed that change.

## Review of the changes after ffe418c

A model that wrote none of them read each change to the checker, the harness, the simulation, the carrier judge and the
integration tests, and each removed or changed assertion of the unit tests. It ran no test. It approved the changes that the
other sections describe for shedding, paused nodes, fetch time, sites, wrong latches and the upgrade order, and these:

| Change | Why it is sound |
|---|---|
| Checker: `has_unlisted_outages` ignores `not_yet_indexed` entries | The API lists them but omits them from `outage_count`, so the old comparison missed a truncated list. The flag is now true exactly if over 100 outages exist |
| Carrier judge: a fault is effective only if audio was due | With nothing due, 0 received packets looked like a total loss. Audio is logged as due before a sender's fault drops it, so no kind of fault is excluded |
| A fragment that reaches a kept call late is no longer expected to expire | The old test asserted a loss. `call_keeper_test.cpp` requires the copy, and still requires a gap if the block expired first. The simulation now keeps calls with gaps too |
| A dialog has 5 expectations instead of 4 | The relay must now confirm the offer too, and the test still requires each receipt |
| A local RPC does not concatenate its pieces | The contract changed, and both results are asserted exactly |
| The tests of oversized and slow requests left `access_test.cpp` | They are in `https_server_test.cpp`, with more cases |
| The browser runs in the hub's namespace; reproducers are padded and sorted; a simulated node sees its own addresses without etcd | These change the environment and no assertion |

It rejected these:

| Change | Objection | Proposed replacement |
|---|---|---|
| Checker: `is_unrecognizable` excuses the silent loss of a stale sender that an outside relay forwards | Any fault of the receiver or proxy since the call's start counts, even a slow disk or a pause of 1 ms. If the receiver captured the stream and only its report is late, the case is decidable | Accept only outages, on the receiver only within 10 s of the packet. Done, without a count of what is excused |
| The 0.1% limit on withheld observations applies to all fixed plans together | Each of the 31 earlier plans had to meet it. A large plan now hides a regression in a small one | A limit for each plan, with named exceptions. Done |
| The reproducers of seeds 100493, 105657, 106206, 107736, 108026, 111529 and 114099 were deleted | No fixed plan replays them | Replay them, and keep those that take seconds. Done: all pass, and six are plans |
| The test of consecutive requests uses httplib as its client | It no longer shows that callcap's client reuses a connection | Done: `ClientSendsConsecutiveRequestsOnOneConnection` tests `ApiConnection` |
| `test_service.py` upgrades the package during a second call | With AF_PACKET, nothing checks that call | Done: the test requires its `node_down` gap. It has not run with AF_PACKET since |
| The upgrade test always leaves a node of 0.3.0 to publish each log | No test now shows that an unpublished log of 0.3.0 gives a gap, as in every upgrade of a standalone node | Done: `test_upgrade_without_takeover.py` stops all nodes at once |

## Older exemptions that were not approved

None remains. The simulation counted two failed domains as an outage of every node, and in a plan with any limit let any node shed any call. Now only a node's own
fault is its outage, and only its own limit or fault lets it shed. Other nodes may publish late only while two domains with store or index nodes have failed.
That is also an outage of a node whose plan limits its capture log to a few megabytes: in seed 162 such logs filled while the whole index was cut off for 15 minutes,
and their discarded files were real losses with the right gaps. After a review, that applies only if a log has discarded a file.

A `not_found` answer with over 100 outages once needed none that covers the call. The answer now encloses each node's earlier outages in one range,
and the checker has no such exemption.

The carrier judge also let two kinds of packet be missing without a gap: those of a sender's handover to its next call, and a stale sender's
packets that a relay forwards in another call's session. The first must now be in a gap or in the other call's dump, and the second in a gap. Three
recorded rounds passed that at once. Their 1,210 such packets in gaps, 0.014% of the observations, still do not count towards the 0.1% limit.

## Two corrections of the simulation's checks

A second model reviewed and approved both.

| Violation | Verdict | Now |
|---|---|---|
| `slow_fetch` of 5.02 s with a round trip of 200 ms | The check was wrong: the time included a lookup and a fetch for each other leg | A fetch's time is its own lookup and download |
| `fetch_failure` and `needless_gap` in a site with two failure domains while the largest site was paused | The check was wrong: such a site stores its calls in the largest one | A fault of a whole site is also a fault of the sites that store in it |

## The sites test

It once measured 0.11 cross-site bytes per wire byte, against a limit of 0.05. A relay had started before the rest of its site,
and mirrored to another site for 28 s. For a while, the test delayed its traffic until every mirror was in its owner's site. That
hid a fault: the move waited for the next log file and then for a trial of 15 s. It now needs neither, and the delay is removed.

## Restored checks

Each has a test with a falsified record, in `call_checker_test.cpp`, `seal_check_test.cpp` or `test_history_checks.py`.

| Was accepted | Now | What it found |
|---|---|---|
| Any node's outage explained a gap on any node | A node's loss of capture needs its own outage. A gap that names a failed node needs that node's outage | Nothing |
| An outage explained all packets of a gap that it touched | Only those up to 2 s after it | Nothing |
| Any lost message excused a missing leg | Only a message of the setup, or of a call with a transfer | Nothing |
| An `ambiguous` gap was never needless | In `split`, and in the simulation outside faults, it must hide a packet of some call | Seed 12, under a fault |
| Any early seal of a call with a fault | It needs a gap and the end reason `capture_lost` | [False end reasons](bugs/hidden-failover-sealed-as-rejected.md) |
| Any `sealed_at` in the simulation | It must lie between the last "not yet sealed" and the first sealed answer | A call whose legs were sealed apart has the earliest leg's time. That is accepted under a fault |
| Loss on old and corrupt disks at full size | None. The relay gets a ring of 1 GiB, so that its restart fits | Not run at full size |

These stay as they were:

- The 0.1% bound applies to each fixed plan, but to the sum of a scenario's seeds. One undecidable stream exceeds it in about 2% of the seeds.
- A call without a BYE whose media nodes are all down has its 60 s from their return.
- Default live runs allow a loss window of 2 s. The simulation and the full-size runs check 250 ms.
- `signaling_outage` and `state_lost` gaps may outlast their outage until the end of the call.

## Review of the changes from 3dd6bfa to 03f51e1

A model that wrote none of the code read every change to an existing test, checker, harness, `expected.json` and the `Makefile`.
It ran no test suite, only `callcap split` on four inputs. Another model repaired the six weakened checks. The verdicts are model-labelled.

| Change | Verdict | Repair or reason |
|---|---|---|
| `test_split_late_hep.py`: two shed calls have 3 entries, not 2 | **Hid a fault.** A relay session was listed beside the call of its late copies | 2 again. The index joins a session to the call with which its node shed it. As in 0.4.0, the second entry starts at its late copy |
| Carrier judge: `has_stall` confirms `late_packets` | **Weaker:** one pause of 0.2 s at any time, even from lost packets, confirmed a finding that needs 0.5 s of late audio | It compares arrival times with RTP timestamps on the finding's node and hop. It needs a stall of 0.2 s and 0.5 s of audio that is over 100 ms late, from stalls that start in the finding's range. A loss, one short stall and a stall outside the range give `false_finding` in tests |
| `get_links` omits links with a gap | **Weaker:** no assertion saw a wrong `RELATED` link with a gap | It lists them with the suffix `gap`. Seven more tests name theirs, all between a leg and a possible parent. No fault found |
| `DirectDialogTest`: the earlier call has other numbers | **Weaker:** it changed the workload of 17 outage and partition tests | The numbers are restored, and 16 pass unchanged. Where the gateway originates the call, the test expects exactly one `unlinked_leg` gap and no missing packet |
| `test_split_constants.py`: linked calls use `assert_related_parts` | **Weaker:** it allowed gaps, which the old test forbade | Calls whose legs must all be linked must be exact and have no gap. No fault found |
| `allow_split`, also for `challenge-merges-calls` | The split is specified, but the check was **weaker:** empty or duplicate parts passed if they had gaps, and `allow_gaps` was ignored | Each Call-ID must be in exactly one dump, and each packet in some part. `allow_gaps` applies to a dump without related calls. No fault found |
| Three split cases and the tests of dialogs and constants use `--link-header` | Sound | Specified. They are as exact with the option, and also run without it |
| Other numbers for unrelated calls in the transport and interoperability tests | Sound | Equal numbers now give a specified gap, which has its own tests |
| `NgStreamTest` expects an `encrypted` gap, and `rtpengine-stalled-relay` requires `late_packets` | Sound | F8 and F11. Both expectations are exact |
| Live fault tests: the store role leaves the voice machines | Sound | Specified. Limits, times and seeds are unchanged. The clock test still has wrong clocks on 3 of 6 stores. The overload test gains 2 stores, with equal budgets. The ThreadSanitizer and upgrade tests keep the combined layout |
| Audit: the faulty relay stays on the old port, and `delete` has `include_kept` | Sound | The traffic was wrong: it never had the fault that the check requires |
| Simulation: dedicated layout, choice of nodes, no store metric without that role | Sound | By reading, existing seeds draw the same plans and nodes |
| Generator and `test_split_properties.py` | Sound | New features have the share 0, and the same 74 are sampled. No fault test uses the carrier audio, whose startup time grew |
| Budget exemption and expected failures removed; `peer_refused` fails a run | Sound | Stricter |
| Deleted tests of running 0.3.0 nodes; the upgrade starts from 0.4.0 | Sound | Their code is deleted. The upgrade's assertions are unchanged, and stored calls of both releases have a test |
| Kept calls, the order of worst calls, a repeated parameter, alert rules, renamed interfaces | Sound | Specified or mechanical, and as strict |
| `Makefile` and cached clang-tidy | Sound | Complementary filters divide the same unit, sanitizer and integration tests. Lint, fuzzing and simulation still run |
| New tests | Sound | A scan found an assertion or a checking helper in each test of the new files |

## A handover in the other call's gap

The carrier judge accepted the packets of a sender's handover in the dump of either call, but only in the gap of the later one. In 8 of the first 102,500 calls with that check, the sender still sent to its
previous call's port, and the packets were withheld with a gap in that call. The node need never hear of the later call, so it cannot give that one a gap. The judge now also accepts an `ambiguous` gap of the
other call on the same node and at the same time, and counts such packets. `test_gap_of_the_other_call_covers_only_a_packet_of_their_handover` has the falsified records.
