# When an undecided range is evaluated

## Problem

A relay with 2,000 calls that starts under traffic has 16,000 streams without an owner. An RTCP stream without an owner starts a range at each packet, so 1,600 ranges per second
were added to those that were evaluated every second. `callcap split` reproduces it without a cluster: generate 2,000 calls, and remove the first 30 s of every file.

| Input | Release 0.5.0 | Now |
|---|---|---|
| 110 s of 2,000 calls on four nodes, without their first 30 s | Stopped after 100 s of CPU time | 35 to 40 s |
| The same with its start, 140 s | 15 to 24 s | Not affected |
| 30 s of 600 calls, 80% of them on one port | 59 to 63 s | 2.4 s |

The machine was shared, so these times vary by a third.

## Options

| Option | Result |
|---|---|
| Only repair the sort, which took 35 to 70% | Not tried alone. The work would still grow with the backlog |
| Evaluate on events only | Rejected. An evaluation reads the verdicts of streams on other ports, and the growth of running streams. A reverse index of those reads has about 30 entries per stream, and one missed event withholds a call for good |
| Events, and an interval that grows to 16 s | Chosen. A missed event costs time only |
| A budget in CPU time | Rejected, because a replay must repeat the output. The unit is one read of a stream, about 50 ns |

With the schedule and the new sort alone, the first input took 52 s and the third 15 s. The rest came from not splitting the undecided streams of a shared address for the calls of other parties.

## What the budget must not change

- A slice waits for its pending ranges, so those are evaluated once per second even beyond the budget. Their number follows the live streams.
- A copy is decided from its original, so an overdue original is evaluated first.
- The sweeper removes streams and bindings by the time up to which the schedule is complete, and not by the present.

## Wrong guesses

- That a range may become final at its first evaluation after late evidence. RTCP was then evaluated before its RTP, and stayed withheld. The old code hid this by the order of its queue.
  A range now gets three more evaluations.
- That polls of old ranges were most of the remaining work. Over half is pending RTCP, which is evaluated at every tick for 5 s. The budget bounds that.
