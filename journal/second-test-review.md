# Second review of changed tests and checkers

By a model that wrote none of them, from the modified and deleted files under `tests`, `tools/checker` and `tools/harness` between 23f5501 and d97797d.
The verdicts are model-labelled. Nothing was built or run, so each "now passes" follows from reading. Line numbers are those of d97797d.
Added files were read only where a checker uses them, and replacement tests mostly by name. Files that only gained lines were not read, apart from the checkers' own tests.
`assertions.py` and `fault_support.py` are unchanged.

## Weaker

| | Place | Wrong behaviour that now passes | Smallest repair |
|---|---|---|---|
| 1 | `tests/simulation/call_history.cpp:182-190`, `announced_parts.h`. A third allowance, beyond the two that the design specifies | After a confirmed deletion, the deleted packets return under another id with a `same_identifiers` link. The part's dump is never fetched, and the product's own answer decides what is announced. The part may also stay `not_yet_sealed` for ever (line 186), and is then never deleted | Fetch the part, and require no foreign packet and no hash in `packet_hashes_`. Apply `get_seal_deadline` at line 186 |
| 2 | `call_history.cpp:53,388`, `has_node_of_possible_gap` | A gapless call lists one of its own nodes in `possible_gaps`, as `unanswered_query` does. The node already had fragments, so every later change of the revision passes, even without new data | Require that the node's number of fragments or gaps grew since `previous` |
| 3 | `tests/unit/manifest/manifest_test.cpp:439,501,529`, and the deleted `MessageInADialogThatNoNodeSentGivesGap` | The receiver recorded 1,400 packets and the sender 1,399, or the sender lacks a whole stream, while a sniffer is down. The manifest has `gaps: []`, and the download a gap count of 0. Section 5 says that `gaps` keeps every loss that the call's own records point to. journal/possible-gaps.md explains the choice, but the design does not specify it | Keep a gap on the hop's sender and assert it, or record this as an approved deviation from section 5 |
| 4 | `tools/checker/call_checker.cpp:416-431`, standby machines | A relay's address moves to a down standby for half of a call, and only `possible_gaps` says so. Captured messages name that address, and K33 covers only a short move. The checker's own test asserts that this passes | Count the standby as named if a captured packet of the call has its address during its window, or bound the excused move |
| 5 | `tests/integration/capture_files.py:38`, `tests/audit/pcapng.py:55` | Live dumps have `derived-hep` packets by default, and both readers discard them unchecked. Another call's SIP on that interface passes the foreign-packet checks of the audit and of the live real-stack tests. `test_split_tls.py` checks only `split` | Require that each skipped payload occurs in a HEP packet of the same dump, or has one of its Call-IDs. The audit sends no HEP: remove its skip |
| 6 | `tests/unit/correlate/failure_test.cpp:142`, a changed workload | The proxy moved to another site. A relay that silently drops the media of a 330 s partition of a proxy in its own site passes this test. The next longest partition of the proxy in these tests ends at 150 s | Run both sites, and expect an exact call for the original one |
| 7 | `tests/simulation/test_known_failures.py:32-39` | Plan 5005442 became an expected failure, although the task was to fix what fails without the exemption. Its guard omits the 0.1% limit, and the call's checks end at the first violation, so a later loss in that call passes | Fix the gap. Until then, apply `list_failures` to the result without that violation, and report the bug as open |
| 8 | `tests/integration/test_split_late_hep.py:235` | Call `b` was exact with a clock 3 s or 3,600 s fast. Section 3 specifies a gap, but `b` may now lose all its packets, contrary to the test's name | Set `max_missing_packets` for `b` to the packets before its copies, and assert the gap reasons |
| 9 | `tests/unit/store/repair_test.cpp:141`, `wide_segment_test.cpp:90`, changed timing | The limits for a repair rose from 420 s to 660 s and 600 s. Lazy repair justifies more time, but the first limit calls the product's `get_outage_timeout`, so it follows any increase | Use a literal limit. Keep a case with 420 s in which enough holders fail to make the repair prompt |
| 10 | `tests/unit/api/call_api_test.cpp:275-277,319`, moved faults | Block 260 rightly reaches the code for a failure part-way, but the old inputs are gone. A client that fails or hangs after one failed or stalled read of block 11 passes | Run blocks 11 and 260, and keep the timeouts of blocks 5 and 6 |

## Allowances without a falsified record

- `AnnouncedParts` and `delete_remaining_part` (1), `has_node_of_possible_gap` (2), and both `derived-hep` filters (5).
- `fault_history.cpp:70`: every node with a `disk_budget` has an outage throughout a storage failure. This is narrower than before, when every node had one.
  But it needs neither a full log nor a long outage, and explains a gap with any reason. Require that the log reached its budget, and only the reason of a discarded log.
- The narrower `FaultHistory` as a whole: no test shows that a gap or shedding on a healthy node now fails.
- `tests/audit/call_checks.py:72,76`: a rejected call may have an unconfirmed end without a fault. No record covers that, or a revocation without a fault.
- `call_checker.cpp:450`: an outage of any node justifies a possible gap on any other. It hides no loss. No record states this limit.
- `OutageRun::can_be_split` and `unrelated`: no test shows that they report a needless or unrelated split.

## The other changes

| Change | Verdict |
|---|---|
| Checker: a possible gap excuses a loss only on an unnamed node, in its range and in a real outage. Entries are validated. A truncated entry may precede its outage by 2 s | Specified by section 5, with falsified records |
| Checker, live history, audit and simulation: unconfirmed seals, revocation, `is_excused_early_seal` | Specified by section 6, with falsified records |
| An early seal must be unconfirmed. A call with a BYE and no fault must be confirmed | Stricter |
| `has_unlisted_outages` removed. The K36 plan is an ordinary plan | Stricter |
| Simulation: outages, shedding and excused failures per node. More seeds and plans | Stricter |
| Carrier judge: `omitted_optional` removed, handovers checked | Stricter, with falsified records |
| `OutageRun`: all outages run, every part is deleted, `unstated_merge` | Stricter |
| `can_be_split`. Late re-INVITEs with 481, and with 200 as at most a related call | Specified by section 2 |
| `assert_late_dumps`, three `expected.json` files, reasons in `test_split_partial_hep.py`, findings inside `late_copy` gaps, timestamps in HEP copies | Specified by section 3. No packet may be missing where the test was exact |
| `FailoverTest` and `NodeThatMayHaveReplacedDeadOwner…` expect possible gaps | Specified by section 5 |
| `tentative_seal_test.cpp` and three known-issue tests replaced | Specified by section 6 |
| Expected failures of K5 to K7, K11, K12, K15, K18, K20 to K24, K34, K41 and K42 removed or replaced. K18 gained audio and K23 TLS records | Stricter |
| `tables.corrupt` is absent (K44). The file limit names each new file. TLS goes to the signaling ring | Equal |
| Grouped codes: four failures instead of three, and a test of 60+3 | Equal or stricter, apart from 9 |
| `RecordsShowAMessageThatItsSenderLacks` deleted with its field | Part of 3 |
| `test_membership.py` waits for the registration. `CallKeeperTest`, the traffic mix, EVS instead of AMR, fixtures, fuzzers and renamed functions | Equal |

## Repairs after the first review

Present: deletion of every part, `related_calls` between parts, the accepted late re-INVITE, K5's scenario, K6 with an earlier release, the original HEP inputs as parameters,
`max_missing_packets` in the three cases, `taken_over.clear()`, nodes named by withheld packets, validation of possible gaps, the fault-free least-privilege row, and all four repairs for seals.
The exemption for two failed domains is gone, apart from the `disk_budget` remainder above.
Not repaired: the unbounded loss of 8. `journal/bugs/missed-invite-after-call-without-bye.md:19` and `repeated-dialog-after-outage.md:23` still name removed tests.

## What followed

The repairs had no further review. Items 1 and 2 were repaired as proposed, without falsified records. Item 5 has one. Item 6 runs in both sites, and the original input is exact.
Item 8 is a real regression: the call loses all its media, inside a gap. The bound of 2 s is a strict expected failure. Items 9 and 10 run their earlier limits and inputs again.
