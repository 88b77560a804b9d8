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
| The early seal's checkers | Accepted after three repairs. The checker took any answer without a final seal for an early one, also where it had asked for the final seal. The simulation accepted a revoked early seal after any fault. The new rules had no falsified records. All earlier clients now ask for the final seal, and keep their limits |
| `machine_test.cpp` | **Weaker.** A new test replaced the file, which deleted `AreFoundByAnyLabelAndInterfaceName`, the only test of two fixed bugs. It has been restored |
| `no_clock_spread.json` gets exact index clocks, and its expected failure passes | A changed workload, accepted. Cluster time follows the index nodes, whose clocks the simulator set up to 30 ms off, while the check allowed 10 ms. No other plan changes |
| `test_split_removed_packets.py` has two new expected failures | Accepted. Both inputs also fail at c8427fe9, which was run. Two former ones pass, and 14 regression inputs are new |
| `QuietAudioTakes...` allows 98 bytes per packet in place of 93 | A wider size limit, for a codec that is worse on uniform noise. It is no fault test, and `CompressesInputBatches` falls from 90,000 to 60,000 bytes |
| `BusyRelayEncodesItsCalls` | The reverse assertion, for a reversed design |
| `RefusesDownloadsAboveTheLimit...` and its neighbor use a client without retries | Equal |
| `SilentWitnessTest`, `FailureScopeTest`, `LateRecordTest`, `test_carrier_recordings.py`, `contains_text_on_disk` | Stricter. The first completes repair 5 for other sites |
| a41ee62b: `DamagedChunkGivesDataLossAndNeverOtherValues` spares the first 6 bytes | **Weaker** than a few commits earlier. A chunk's new header, with its last minute and seal count, is outside its digest, so only the table's block checksum protects it. The decoded values are still verified |
| c0d841b0: the page test also waits for the final seal; 7aea8dda: `test_early_seal.py` first sends another call | Accepted. The first compares the same texts. The second avoids the first seconds of a sniffer, in which a call gets only the final seal |
