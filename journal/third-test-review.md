# Third review of changed tests and checkers

By a model that wrote none of them, from the changes under `tests`, `tools/checker` and `tools/harness` between d97797d and 1b33191d, without `tests/audit/local`. The verdicts are model-labelled. Nothing was built or run, so each "passes" and each repair follows from reading.

| Second review | Verdict |
|---|---|
| 1, 2, 3, 6, 9, 10 | Repaired. The new checks of 1 have no falsified record |
| 4 | Partly. At `call_checker.cpp:441`, a gap of any node and length during a move lets possible gaps excuse the whole move. Use `return gap.window.node.starts_with(move.node) && gap.window.start <= move.end && move.start <= gap.window.end;` |
| 5 | Repaired, with a falsified record, except that `capture_files.py:54` still discards the derived packets of a peer's file unchecked |
| 7 | The guard is repaired. The bug is open and documented, and the call's checks still end at its first violation |
| 8 | Not repaired. The limit of 776 is all the media of `b`, the limit of 200 is an expected failure, and no gap reason is asserted. Only the loss of SIP now fails |

| Further change | Verdict |
|---|---|
| `test_sites.py:66`, `test_faults_floods.py:276`, `test_faults_clock.py:54,57` pass `--outage` | **Weaker.** Section 5 specifies the possible gaps, but with any outage `cluster_check.cpp:106` looks up only the first Call-ID. A second leg's Call-ID that is `not_found` during the partition, after the replicas' replacement or after the reboots passes. At line 57, a confirmed end that became unconfirmed passes too |
| Repair, after `test_sites.py:66` | `assert playback.check_calls("--site", site, "--url", url)["violations"].keys() <= {"needless_gap"}` |
| Repair, after `test_faults_floods.py:278` | `assert finished_run.check_calls("--sample", 100)["violations"].keys() <= {"needless_gap"}` |
| Repair, after `test_faults_clock.py:59` | `for traffic in earlier_traffic, later_traffic:` with the body `assert traffic.check_calls(client_count=2)["violations"].keys() <= {"needless_gap"}` |
| `remove_recovery_lag`, `seal_check.cpp:55` | **Weaker.** It hides no loss and leaves the final check unchanged. But each node's first start is a fault window, so without any fault an early answer may list a false possible gap that starts within 20 s after it. After a real fault, the entry's length, reason and repetition are unchecked |
| Repair of the first case | `return fault.start > 0 && fault.node == gap.node() && fault.end < gap.range().start() &&`, and `{{node, kSecond, fault_end_second * kSecond}}` in `seal_check_test.cpp` |
| A possible `index_rows_lost` needs overlapping outages of two index nodes that end after the seal | Specified by section 5 (K35), with a falsified record. Outages that destroy no disk count too |
| `add_full_log_outages` | Stricter. One node's discarded file is still an outage of every node with a `disk_budget`, for any gap reason |
| The dump fuzzers omit derived packets | Equal for observations. Derived packets are checked only for their order |
| Stored questions without text, and `question_takeover_test.cpp` | Stricter. One new test records a known issue |

## What followed

The three checks without `--outage` and the limit on `remove_recovery_lag` were added as proposed, without a further review.
Item 4 was later repaired as proposed, item 1 got falsified records in `remaining_part_test.cpp`, and `add_full_log_outages` counts only the node that discarded a file.
Still open: the rest of items 5, 7 and 8, and the gap reasons that such an outage explains.
