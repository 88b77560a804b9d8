# Fifth review of changed tests and checkers

By a model that wrote none of these changes. The verdicts are model-labelled, and follow from reading unless they say otherwise.

## The repairs that the fourth review asked for

| Repair | State at c8427fe9 |
|---|---|
| 1. Handover packets count toward the limit | Done, with the falsified record |
| 2. Replicas that reboot together | Done, with a row in the known issues. `ReplicasThatRebootTogetherWaitForTheObservers` asserts `unavailable` from `find_calls`, but not from `get_entry` |
| 3. The audit's clients delete without `include_other_call` first | Done. `unexplained_refusal` has a falsified record. It accepts a refusal after any failure of the call's nodes |
| 4. `test_upgrade_stored_calls.py` | Done, and stricter than asked: only a call with a gap may change |
| 5. The former workload of `DeadMediaNodesCauseNoGap` | Partly. The workload is back, with gaps. Nothing asserts the exact call after both nodes return, and a node in another site still leaves a gap, which is a known issue |
| 6. The evidence of a late link | Done |
| 7. `callcap_node_info` needs a sample | Done |

## Later changes

| Change | Verdict |
|---|---|
| 4d234f7d: the upgrade test's early calls get the real outages | Accepted. Packets and digests are compared as before, and "no gap" is new. It now accepts a possible gap that overlaps a real stop, as the manual says. The outages would also excuse an unconfirmed end if they overlapped those calls, so the first check must keep waiting for the final seal |
