# Sixth review of changed tests and checkers

By a model that wrote none of these changes. It covers the 69 existing files in `tests/`, `tools/` and `bench/` that changed from release 0.5.0 to 3900d309.
The verdicts are model-labelled, and follow from reading unless they say otherwise. No seed changed, and no fault test's workload was made easier to hide a failure.

## Wrongly weakened

| Change | Why | Repair |
|---|---|---|
| `test_second_partner_joins_after_a_transfer_but_not_on_a_dialer` lost its dialer half | The new operator tests forbid foreign packets in many more shapes. None has the former input, in which the first partner starts 0.1 s after an outgoing leg, and none requires a gap in the dumps that are left unlinked. They pass if a missing link is silent | 1. Restore that input. In it and in `test_operators_leg_is_in_no_dump_of_its_customers`, assert `related_calls` and a gap in each unlinked dump |
| `Playback.run_checker` repeats an invalid check while the generator runs | One call beyond the send log makes the whole report invalid, so the repetition also discards the violations of the other calls. A transient wrong answer can pass. It takes a generator that is behind the selected calls | 2. Wait until the send log has the selected calls, and check once. Or fail if a discarded report has a violation that does not depend on time |
| `PowerLossOfAllStoresAtAnyStepLosesNothing` starts at the bucket's second write | The former three crash states are still asserted. But the first write, the retention claim, is a new step, and no crash hits it | 3. Also start the delays at the first write |

## Weaker, with a sound reason

| Change | Reason |
|---|---|
| A waiting lookup gets its early seal within 10 s in place of 5 s, in `call_history.cpp` and three tests of `early_seal_test.cpp` | A changed limit. The 5 s came from a copy of the last packets, which put foreign packets into dumps and was removed; [the decision](early-seals-without-copies.md) records the cost. Lookups that do not wait already had 10 s. In `RevisionSurvivesTheLossOfOneNode` only the wait before the fault changed. The target of 5 s is now missed by design, and needs a row in the known issues |
| `OtherLookupStoresNoPacketTwice` no longer asserts that the seal follows the regular cut | `FinalDumpDoesNotDependOnLookups` tests the result. The assertion would still hold, now for waiting lookups too, and is worth restoring |
| Nine index tests expect "the change has taken effect" in place of OK from a deletion or keep | Most observers are unreachable in them, so the former OK was the bug. Faults and later assertions are unchanged. The cost is availability, and the name `DeletionAndRestartWithoutARebootNeedNoOtherNode` is now half true |
| Two mirror tests of `maintenance_test.cpp` get two more nodes | A changed workload. On four nodes they required a grant that left two replicas without a witness. `LastWitnessesOfTwoReplicasAreUnsafe...` asserts the refusal |
| `SubscriberNumberTest` no longer erases `7946 0000`, or the digits beside a number in a Call-ID | Those assertions were the bug that erased other subscribers. A number that was typed without its area code now stays in the audit log after an erasure, which the manual must say |
| `RejectsEveryTruncation...` skips one size | That size is a valid block of release 0.5.0. `NoBitFlipGivesOtherPackets` is new and stricter |
| `DecommissionWithoutAnIndexQuorum...` looks for its entry anywhere in the audit log | Its own polling now writes entries. It still fails without the entry |
| `HangingDisk` delays a job once, not once per file | The hang ends at the time that the test names, as was intended |

## As strict, or stricter

| Change | Verdict |
|---|---|
| The checker bounds each packet's lateness by a send log | Stricter. Without a log the bounds are the former ones, and more than 1 s makes a run invalid. The assumed hook delay of 100 ms never exceeds the former allowance. The flood test had allowed 100 s, the soak 5 s and the upgrade test 1 s. A run with a very late generator can now pass, judged by its real send times |
| Expected failures of `test_proxy_overload.py` and `test_split_removed_packets.py` | Stricter: each accepts only its own violation. The 40 ms for timestamps replace no check at all |
| `RecordingRuleTest` | Stricter: it reads the stored bytes, a partition lasts 95 s in place of 14 s with no slice lost, and an expected failure passes |
| `CallWithMissedFragmentsCountsAsPaused...` was deleted with `PauseTracker` | Equal: `LossCountsAsAPauseUntilAResumeCommandAfterIt` and `PausePropertyTest` replace it |
| Three expected failures became `test_policy_durability.py`, `MissedRequestTest` and `DeletedQuestionTest` | Stricter. The case with a single observer is a new expected failure |
| `SpaceOfAKeepWhoseNodeCrashedIsNeverFreed` | Stricter: it crashes a real keep. Its wait for the first copy has no timeout, so a regression would hang it |
| `chunk_test.cpp`: the summary test became a test of copies | Stricter, since a copy must match its digest |
| `migration_test.cpp` leaves claims out of its object counts; `store_directory_test.cpp` counts chunks in place of files; `audit_test.cpp` | Equal. `OwnEarlierRetentionDelaysNoExpiry` bounds the claims, and the audit gets one more bound |
| The simulator's devices and uplinks, other fixtures, evidence directories, and the benchmarks | Equal: the new behaviour is off unless a test selects it |

## Changes that came after 3900d309

| Change | Verdict |
|---|---|
| Two comparisons of `complete_until` in `early_seal_test.cpp` allow 1 ms | Weaker, with a sound reason: the simulated node adjusts its clock between the two packets. The intervals under test are 100 ms and more |
| `ChunkTest.DamagedHeaderGivesDataLossOrTheSameRow` | It covers the 6 bytes that the fifth review found unchecked |
| `ReportsGapOnNewOwnerForSenderThatOutlastsItsCall` ignores a gap that a later fragment voids | Weaker, with a sound reason: no reader sees that gap. The remaining gap is asserted as before |
| `test_not_found_names_a_connection_that_was_not_decrypted` is no longer an expected failure | Stricter |

## Repairs

The dialer's former input is back, and the unlinked dumps must have gaps and related calls. A check with a foreign or duplicate packet is never repeated. Crashes also follow the claim's write. The
assertion on the regular cut is restored. These repairs had no second review.
