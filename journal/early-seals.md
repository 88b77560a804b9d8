# A lookup seals a clean end

## Problem

A dump came 43 to 48 s after the hang-up, although its packets were stored after 4 to 10 s. The rest is the 37 s in which retransmissions can follow. Deletion, keep, rules,
rollups, search and export all act on a seal, and assume that it covers those 37 s.

## Options

Only the last was built. The figures of the others follow from the timers.

| Option | Time from the hang-up | Cost |
|---|---|---|
| The sealer seals every clean call from ordinary coverage | 2 s of silence, up to 5 s to the end of that slice, and 4 s to store it: 6 to 11 s | A second quorum read and seal for each call. Findings need the stream records, which follow only 15 s of silence. Every user of a seal must handle two kinds |
| Shorter slices | 2 s less for slices of 3 s | Worse compression and more index records, for every call |
| Cut a call's last slice early, as a logged input | Under 5 s | A mirror of the previous release cannot replay a new kind of log entry, and the regular cut must know what was removed |
| A lookup asks the sniffers for a copy of the call's tail | Under 5 s | Nothing for a call that nobody requests |

## Choice

The copy has the track keys of the later cut, so it is a prefix of the regular fragment, like the output of a mirror whose log ends early. The manifest already lets the longest
copy of a track count. The engine's state and later output do not change, so the request needs no log entry. All copied packets are 2 s old, which is the delay of the regular
attribution too.

Each sniffer then publishes its coverage for that call alone, with the stream records and receipts that are not yet due nested in the same record. `assemble_calls` drops those
records, so the final seal cannot depend on them. The early revision is the call as of `complete_until`. Following later packets at once would show some nodes' copies of a
packet and not those of others, and need a second round of coverage.

The final seal keeps `complete_until` in the file if it has the same packets and gaps, so the revision and bytes stay. A request that does not wait is sent only after the regular
cut of the last slice, and so stores no packet twice.

## Figures

From `callcap-simulate SCENARIO SEED --early-seals`, in simulated time. Every other call has a waiting client, whose limit is 5 s. That of the others is 10 s.

| Runs | Calls | Ended by BYE | Sealed early | Within the limit | Later revision |
|---|---|---|---|---|---|
| Ordinary calls, 8 seeds, no fault | 495 | 404 | 404 | 402 | 0 |
| Difficult calls, 8 seeds, no fault | 628 | 447 | 443 | 344 | 46 |
| 156 seeds with faults or overload | 11,218 | 7,970 | 6,844 | 5,487 | 860 |

None had a violation. The limit counts from the BYE, so a sender that outlasts its call makes it miss. How many of the misses have that cause was not counted. The last column
counts changes, of which a call can have several.

On 400 machines, 78% of 383 calls ended cleanly, and `fetch --wait` had their files after 6.2 s at p50, 8.0 s at p90 and 18 s at p99. That misses the target of 5 s. One command
exited with 1. The time of a lookup that does not wait, and the extra disk, have not been measured on a live cluster.

## What remains

- The time on 400 machines has not been divided into its steps, so the next items are read from the code.
- A call that nobody requests keeps a `sealed_at` of 43 s, and a search lists a call as not yet sealed until its final seal.
- If the silence ends just after a cut, the call's last packets wait for that slice's encoding, at 3.5 to 4.4 s after its end. That sets the worst case of a waiting client.
- A copy reads the node's whole log of the slice. Requests get 10% of the capture thread, and are refused beyond that, and while a slice is being cut.
- A call that a recording rule may select is not sealed early, because the tracking of pauses needs each slice once and in order. That includes the calls that start before a
  sniffer has read the rules, which first looked like a random failure of the live test.

## Wrong guesses

- A sniffer refused while it had any unpublished loss. A node's start leaves one, so the index now judges the losses, as it does for the final seal.
- Any open end revoked the early seal. A restarted node that sees a retransmission can open one, so only a leg whose start its node saw now counts.
