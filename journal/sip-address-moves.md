# Moves of a SIP address

## Problem

In a sweep of 20,000 simulation seeds, 37 failures had a proxy's address move: 4 silent losses, 1 foreign stream, 1 unlinked leg
with a loss, 23 needless gaps and 8 needless revisions. The index records of the failing calls showed five causes.

| Cause | Effect |
|---|---|
| The times of registrations decided which end of a hop is the local node. They are up to 2 s wrong, and hours wrong if the node is cut off | A node changed its own identity in mid-call and did not link the next attempt. A relay took its controller for an outside host and expected no proxy |
| A setup counted as divided only if it had a message within 2 s of the new owner's registration | No gap for a ringing call, or if the registration was late |
| The new owner knows a dialog by the callee's tag if the callee hangs up. That BYE did not end the former owner's state | `capture_lost` and a gap of a day. This was most of the needless gaps |
| The former owner's coverage counted as proof that the call was still ringing | A late seal while the new owner was cut off |
| The former owner keeps its open legs for 4 hours, and published expectations and states for them | A new revision minutes after the seal |

## Options

1. **A move is a signaling loss in the coverage of both owners.** It would reuse the outage rules. It was not built, for three reasons.
   It needs the time of the move, which is what is unreliable, and a move between two checks of the interfaces has none. A loss
   applies to the whole node, also to its addresses that did not move. And every established call would get a gap until its end,
   although the two owners together capture it completely.
2. **Transfer the legs to the new owner.** Not built: the former owner is usually dead, so the other rules would still be needed.
3. **Use the packets as evidence, and apply one rule to each move.** Chosen. A message is local if the node has ever owned its
   address. Sending SIP from an address is a claim, as sending media was, so a move is known without etcd and however short it is.
   `SipAddressMoves` applies every claim, registration and release in the same way, and a leg in its setup gets a gap on all nodes.
   The price is that gap for calls that ring during a failover, whose dumps are usually complete.

## What failed

- Dating an expectation record at the move made the index take it for the next call with that Call-ID. The record now has the time of
  the leg's last message, and only its range has that of the move.
- Counting every release as a move gave gaps when a node released an address long after its successor had registered it.
- An owner that is cut off learns of no move, and linked a new call to a stale leg by a relay port that the other owner had reallocated.
  No knowledge of moves can prevent that, so an old relay address now links only together with a common number.
- The gap of a divided setup first began at the move. An unlinked leg's dump then lacked the earlier packets of its parent without a gap,
  so the gap now begins 5 minutes before the leg.

## Results

Each sweep ran those plans of a range of new seeds that move a proxy's address and last under 50 minutes, about 3% of the seeds.
The failures include those that the move did not cause.

| Version | Seeds | Failed | With a loss or a foreign packet |
|---|---|---|---|
| Before (all plans) | 20,000 | 37 | 6 |
| Option 3 | 50,000 | 8 | 2 |
| With the first three corrections above | 66,000 | 9 | 3 |
| With the fourth | 60,000 | 4 | 2 |
