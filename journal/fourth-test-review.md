# Fourth review of changed tests and checkers

By a model that wrote none of them, from the changes to existing files under `tests` and `tools`, and to `docs/known-issues.md`, between c072c86d and 53e7e66d. The verdicts are model-labelled. Nothing was built or run, so each "passes" and each repair follows from reading. Most of the new tests cited in the last two tables were judged by their name and marker.

## Weaker

| Change | Why | Repair |
|---|---|---|
| 1. The carrier judge accepts a packet of a handover in the other call's `ambiguous` gap (e581f1e1) | It was widened after 8 calls failed. The rule is defensible, because either dump was already accepted, and it has falsified records. But no limit counts these packets, so withholding all of them passes | At `report.py:35` and `:37`, use `counts["in_gap"] + counts["handover_in_other_gap"]`. Add `({"in_gap": 100, "handover_in_other_gap": 1}, {}, 1)` at `test_carrier_judge.py:270` |
| 2. `DeletionAndRestartNeedNoOtherNode` no longer reboots | The fault changed. Replicas with current disks that reboot together now wait for half of the observers. An earlier disk looks the same, so the wait is right, but it is no known issue | Restore the former plan as a second test. After 20 s expect `IsUnavailable` from `find_calls` and `get_entry`, then end the isolation and call `expect_all_decisions`. Add a row for the wait |
| 3. Both audit clients always pass `include_other_call=true` | A false `may_include_other_call`, which refuses the deletion of an ordinary call, passes. No checker of a cluster reads that field | Omit the parameter. Repeat with it after a 409 only if a fault overlaps the call or its plan has a fork or return, and report any other 409 |
| 4. `test_upgrade_stored_calls.py` waits until no dump changes | The test injects no fault, yet any change of a sealed dump before the upgrade passes, and the loop has no bound | Fail after 4 rounds. Assert that each changed call had a gap, a possible gap or an unconfirmed end, and has a new `revision` |
| 5. `DeadMediaNodesCauseNoGap` has another workload, and `SilentNodeThatHasHadNoCallIsNoProxy` is deleted | `SilentWitnessTest` shows equal captures while a node is silent, so a gap is right there. But the former stream of 2.5 s has no test. With several sites or over 64 sniffers, such a stream is now withheld without any fault, which is a new expected failure | Restore the former workload with `expect_call_with_gaps`, and `expect_exact_call` after both nodes return. Ask those sniffers through the index, and require `expect_exact_call` for every site in `StreamIsAddedOnceTheNodeHasReportedNoCall` |
| 6. `LegIsLinkedAfterTheOtherNodeHasRemovedTheDialog` replaces `ReplacementIsLinkedAfterALongPartition` | The same 10 minutes, but it no longer asserts the link's evidence | Assert `legs(1).evidence() == "replaces"` |
| 7. `test_operations.py:129` accepts a `# TYPE` line for a metric | The pattern also matches `callcap_node_info`, which needed a sample | Use `callcap_(?:peer\|node)_(?!info\b)\w+` |

## Stricter or equal

| Change | Verdict |
|---|---|
| `call_checker.cpp:441`, `add_full_log_outages`, `capture_files.py` | Stricter. They follow the third review. Only the first has a falsified record |
| `check_remaining_part` | Equal, and it gains falsified records |
| `capture_thread_rate` in the simulation | Equal. No existing plan sets it, and no seed, timing or limit changed |
| `test_fast_clock_loses_only_media_of_late_copies`, `test_carrier_recordings.py`, `test_split_removed_packets.py`, the seeds 10323 and 11511, `test_directory.py` | Stricter. A limit falls from 776 to 200, fewer gaps are accepted, and expected failures pass |
| `check_scenario` in `test_split_random_hep.py` | Equal for the existing tests. Only the new sweep accepts a shed call, and needs gaps for all its packets |
| `WithheldTest`, and its counterpart in `test_live_accounting.py` (53e7e66d) | The former assertions required the erasure of another call's audio. Stricter in the unit tests. Equal in the live test, which has exact counts and finds nothing for the deleted call |
| `NodesThatOnlyPolled...`, `ObserverQuorumTest`, `RetentionHorizonTest`, `QuestionTakeoverTest`, the flood in `failure_test.cpp`, the hop in `manifest_test.cpp`, `DecisionTest`, `ReuseTest` | Stricter |
| `OldDisksAreReportedAfterASecondRestartWithoutWitnesses` | Equal. Its plan starts two observers, which know no later mark. `ObserverQuorumTest` has the restarts without them |
| `OutageRun` and `MissedSignalingTest` | Stricter. A merge also needs `may_include_other_call` |
| `transport_test.cpp` expects `unread_tls` | Equal. `test_split_partial_hep.py` asserts that it is only a possible gap |
| `get_links`, `EvidenceCoverageTest`, `UnsupportedSuiteTest`, `test_alert_rules.py`, roles of certificates, revisions, paths of the manual | Equal |

## Known issues that are relabelled or partly fixed

| Former row | Verdict | Repair |
|---|---|---|
| A part of a deleted call stays | **Removed without a fix.** Its test is unchanged, and `related_calls.cpp:68` still gives no warning after a BYE | Restore the row for that case with an expected failure, or warn whenever an outage follows the call, and test it |
| A stream joins the port's previous call | **Partly.** `SilentWitnessTest` shows the silent proxy. The row also had the only link to "What no capture can decide". `test_split_undecidable_media.py` asserts foreign packets in those cases, marked by `is_attributed_by_address`, which is not new and which ordinary streams have too | Restore a row with that link under "Packets of another call" |
| A B2BUA's legs are separate calls | **Relabelled.** The leg is still missing, without a gap or a related call. `possible_b2bua_nodes` is only a hint | Move it back, or give those legs a possible gap and assert it |
| Admitted calls get gaps and late seals | **Partly.** Only a simulation with modelled costs passes, at 60 calls/s. A node with media never refuses early | Keep a row for such nodes, and repeat the run at 7,500 calls/s |
| A node rebuilds 44 to 64 MB/s | **Partly.** 90 to 112 MB/s gives 30 to 36 hours, against a target of 24 | Restore the row with these figures |
| Several shed calls are listed as one (new) | **In the wrong table.** Its checker reports a call that "is not listed and has no dump" | Move it to "Losses without a gap" |

## Other rows that were removed or moved

| Former row | Evidence |
|---|---|
| `delete` erases audio of later calls; stored calls expire early | Fixed: `DeletionOfThePreviousCallOnThePorts...`, `CallsThatExpiredOnNewIndexNodes...` |
| `delete` erases two calls; two calls are one; such calls exchange packets | Fixed on different nodes: `test_split_concurrent_calls.py`. The rest states the doubt: `may_include_other_call` with `DeletionOfWhatMayBeTwoCallsNeedsAParameter`, or `related_calls` |
| A B2BUA call has the next one's leg; a call takes one short stream | Fixed: the seeds in `test_seed_of_a_sweep_...`, and `SilentWitnessTest` |
| An empty provisional dump; both rows on transfers; the sender of a hop | Fixed: `CallWhoseByeIsItsFirstRecordHasAGapAtOnce`, `QuestionTakeoverTest`, `test_directory.py`, `HopLossTest` |
| A returned leg is another call | Doubt stated by related calls. The failover in `split` stays a loss, with an expected failure |
| Messages of a TLS hop; a sniffer in no possible gap | Doubt stated: `test_split_partial_hep.py`, `PossibleGapsTest`. For a node with only media, it is in `other_outages`, not in `possible_gaps` |
| One `revision` for two dumps; a small site's mirror | Fixed: `BytesChangeOnlyWithTheFormatVersion`, `SmallSiteMirrorTest` |
| Voicemail; reported loss; SRTP | Doubt stated by `is_certain`; the loss names its time range; fixed |
