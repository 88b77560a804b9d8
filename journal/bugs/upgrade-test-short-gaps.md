# Needless `node_down` gaps of a few milliseconds in the upgrade test (explained)

## Symptom

One run of `test_upgrade.py` on a fully loaded machine failed with `needless_gap` in 2 of 1,847 calls. The gaps were on the proxy, lasted 24 and 43 ms,
and began where its process of 0.3.0 stopped. That run's logs were not kept.

## Cause

A process writes no final batch on SIGTERM. Its successor cannot read a log of another version, so it skips the packets that are still in the rings, and the
node's coverage ends with the last batch that reached the mirror. That batch is up to 100 ms old, plus any time for which the process was not scheduled.

The test declares an outage from 250 ms before the signal. If the process stalls for over 150 ms just then, the gap starts before the declared outage.
Most calls' gaps still overlap the outage, which explains them. But a manifest clips a gap to its call's window, which ends 37 s after the BYE. A window
that ends between the last batch and the declared start leaves a gap of some milliseconds that touches no outage and hides no packet.
At 15 calls/s, each 70 ms of further stall gives one such call.

## Evidence

The test's scenario, from 1e2317e to 3dd6bfa, at a load average of 20 to 58 on 32 cores. One run each:

| Before the signal | Start of the gap, before the signal | Needless gaps in 1,373 calls |
|---|---|---|
| Nothing | 11 to 95 ms, on six sniffers | None |
| Each proxy is stopped for 300 ms | 393 and 315 ms on the proxies | 4 on proxy1, of 6, 30, 73 and 90 ms, all with one start |

The second row has the failed run's signature. It shows that a stall suffices, and cannot show that the failed run had one.

## Options

| Option | Assessment |
|---|---|
| Declare a longer outage | Changes the test's limit, and hides a real loss window |
| Write a final batch on SIGTERM | Does not help a process that is stalled, or one of a release that lacks it |
| Start the new log at the ring position of the old log's last batch | Would remove the gap. The mirror can be a batch ahead of the local log, so the successor must ask it first, or packets are stored twice. Not built |
| Run the live tests when no build or simulation loads the machine | Chosen. The gap is true: the node's coverage did end there |

## Two further causes, in the upgrade from 0.4.0

With 3dd6bfa as the previous release, the unchanged test failed in 3 of 7 runs. Both causes were in the product.

| Gap | Cause | Fix |
|---|---|---|
| `node_down` on a gateway that did not carry the call, in 3 calls | The relay stopped just as the port's next call began, so the gateway withheld packets of which this call was a candidate. Its own restart was then listed, inside the `relay_outage` gap that already covered all nodes | The coverage gaps of such a node are added last, and so only where no gap covers them |
| `start_missed` before a call whose INVITE is in its dump, in 1 call | A proxy without state met the dialog at its answer and announced the reversed tags. That alias did not start *after* the answer on the gateway's clock, so a relay without state made it the root | An alias with reversed tags is always the child of the answered leg, whatever the times |

With both fixes, the scenario had no violation in 8 of 8 runs.

The first cause then appeared by itself, while a second test run compiled on the same machine: three gaps of 65 to 105 ms on the proxy of 0.4.0, with one start.
