# The upgrade test compared a dump that was not final

**Symptom.** `test_upgrade_stored_calls.py` once gave other dumps after the upgrade from 0.3.0. The machine's disk had stalled while the calls were stored. That run's files were not kept.

**Method.** The test's scenario on 0.3.0, with nodes paused by SIGSTOP. All dumps were fetched once every call was sealed, again 15 s later, and again after the upgrade. One run each:

| Paused nodes | From, for | Dumps that 0.3.0 changed in those 15 s | Dumps that the upgrade changed, of 352 |
|---|---|---|---|
| All | 8 s, 12 s | 0 | 0 |
| The index and store nodes | 8 s, 50 s | 0 | 0 |
| All | 15 s, 65 s | 0, but 12 more calls were listed | 0 |
| A relay and a gateway | 10 s, 75 s | 4 | 0 |

**Cause.** After a stall, calls are sealed on the timeout, and get a new revision when the node has caught up. The four dumps gained 50 to 514 packets and lost their gaps. The test took its first hashes as soon as
all listed calls were sealed, so it blamed the upgrade for that. This shows that a stall suffices. It cannot show that the failed run had no other cause, and a pause is not a disk stall.

**Fix.** The test waits until the dumps have not changed for 15 s. The product is unchanged.
