# Evaluations per call, and the waits of a fetch

**Problem.** On 400 machines the sealers counted 620,000 seals of 548,000 calls, seals were late when a site returned, and a fetch spent 54 of its 76 ms on the lookup and then the audit entry.
An overloaded local cluster with 12 index nodes showed the feedback: once seals were late and had gaps, the index took 15 ms per call.

## Sealers

`scale_simulation 24 --index-nodes 12 --combined --calls-per-node 25 --warmup-seconds 100 --seconds 60 --failure-seconds 110`, with a mean talk time of 46 s, and a line of output for each evaluation.
444 calls are due in the steady minute, and 780 after the busiest relay and an index node have lost power. Evaluations include those that stop for missing coverage. Each row after the second lacks one change alone.

| | Steady: evaluations | Seals | MB of rows read | With the faults: evaluations | Seals | MB of rows read |
|---|--:|--:|--:|--:|--:|--:|
| None of the changes | 973 | 486 | 23.5 | 3,726 | 1,323 | 86.1 |
| All | 546 | 444 | 7.9 | 1,170 | 780 | 18.0 |
| Backups do not wait for the primary sealer | 612 | 497 | 9.1 | 1,923 | 1,433 | 29.5 |
| A call with a silent node is read every 2 s, and an ended one at 49 s | 546 | 444 | 7.9 | 2,116 | 780 | 31.4 |
| Each replica of each leg reads an unconfirmed seal again | 546 | 444 | 7.9 | 1,301 | 780 | 19.0 |
| The replicas of a child leg read a long call every 30 s | 687 | 445 | 10.8 | 1,264 | 780 | 20.4 |
| A batch with links reads the coverage of its known nodes only, and so starts again | 739 | 443 | 10.6 | 1,429 | 780 | 22.2 |
| All three replicas answer each read | 546 | 442 | 11.8 | 1,171 | 780 | 27.1 |

No seal took over 56 s in any of them. The cost is that a backup seals 2 s later than before, at 53 s or, on the timeout, by 58 s. A read waits 100 ms for a silent replica that is not yet suspected.

A round now takes at most 512 legs of each lower priority: backups, late calls, and late calls of backups. The calls that can still be on time come first, and a backlog continues without a pause.
Backups leave a backlog to the primary sealer for 10 s. Tests count this, but no site's return was timed.

## One evaluation

Rows of simulated calls were recorded and evaluated again, with 388 sniffers in the membership. Old and new code ran at the same time, and gave the same manifests and writes.

| µs per sealed call | Before | After |
|---|--:|--:|
| No faults | 387 | 357 |
| A dead relay, so that 157 of 944 calls have a gap on every sniffer | 882 | 399 |

Such a call cost 3 ms more, and with 12 sniffers 0.2 ms: the findings searched the fragments and streams once for each node with a gap. That is the only large cost per call that I found to grow with the cluster.

## A fetch

A fetch made six round trips in sequence: the root row, coverage, all rows, and then the audit entry beside the segment's entry and its chunks. The root row of a call with a final seal has its `id` and most of its block locations.
So the audit entry and the first 512 KiB of blocks now start after the first read, which leaves three round trips. The first byte still waits for the lookup and for a durable entry with the `id` that the lookup gave.
The cost is an audit entry for a fetch whose lookup then fails. A lookup by `id` now takes the same path as one by Call-ID, which saves it a read for each level of links.

12 index nodes and 12 sniffers ran as processes on 4 cores of a busy machine, with 1,500 calls, data in memory and one client. This is one run each, one after the other, with the changes of the sealers and of the fetch.
Round trips and syncs cost almost nothing there, so separate machines should gain more.

| | Before | After |
|---|--:|--:|
| Fetch: median; p99, in ms | 12.1; 105 | 10.1; 62 |
| Mean wait after the lookup: audit entry; first blocks, in ms | 3.3; 2.2 | 0.6; 0.8 |
| All index nodes without fetches: event loops; query threads; all threads, in ms/s | 149; 67; 346 | 118; 47; 289 |
| Their requests per second; control bytes, in kB/s | 544; 1,344 | 370; 504 |

Three waits are bounded, and were tested but not timed:

- A write whose third replica was 10 ms late waited for witnesses, even if that replica answered first.
- Three searches could occupy all 16 query threads. Scans now get 8.
- A search held the lock of all unsealed legs, which each write needs, for its whole scan. Each shard now has its own.

## Wrong guesses, and what was not built

- **Coverage and rows in one round trip.** It is unsound even if the revision equals the sealed one. A node that returns between the two reads publishes a leg and then its coverage, and the answer would lack both the leg and the possible gap.
- **Smaller groups for the CPU's cache.** Evaluating a few calls at a time in place of 128 took 436 µs per call against 405.
- **Digests in place of the second copy.** A replica must still read and sort the row, which is most of its cost. Asking two replicas saves all of the third's.
- **Search terms only on demand.** It would save about 3% of an index node, but the first search would compute those of 100,000 states.
- **Sorts by serialization** are no cost: only records that tie on leg, time, node and kind are serialized.

## What stands in the way

One evaluation takes 357 µs, or 0.65 cores at 1,830 calls/s, and its profile is flat: findings are a quarter, parsing about a fifth, and gaps a seventh. The call record and the search entry need all of it.
The lookup itself still takes three round trips, and its median did not fall. A lookup evaluates a sealed call again, because late records and coverage can revise it, and storing manifests would cost disk bytes.
