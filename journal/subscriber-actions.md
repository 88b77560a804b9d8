# Holds and erasure by number

## Problem

`keep` and `delete` worked on one call, while a court order or an erasure request names a subscriber. A kept call could not be released.

## Decisions

- **An action is a catalog entry, and one API node works on it.** A loop in the client would stop with the client, and could not reach a call in progress or one in the log of a sniffer that is cut off.
  Each pass searches again, so there is no cursor to lose. An erasure finishes when every sniffer's coverage has passed its time.
- **A hold uses the search, not the sealer.** A lookup can seal a call too, so a hook would have needed two places. `delete` reads the holds itself, for the seconds before a call is kept.
- **A release does not undo the copy.** Rows merge by union and the deletion log restores keep records, so nothing can be removed. A release is a further record with a higher version, and a queue deletes the call when its retention ends.
  The price is that a released call keeps its payloads for the whole retention.
- **A rule for findings copies blocks to segments with a longer limit,** and not to permanent ones, so the copies expire without a deletion. It follows the export's feed. A search by start time would have had to read hours of calls again to find the long ones.

## Cost

`tests/integration/measure_erasure.py` erased 10,000 calls of 0.2 s in 47.5 s, in one run on a heavily loaded machine.
