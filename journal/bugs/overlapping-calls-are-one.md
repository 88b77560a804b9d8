# Calls with one Call-ID and From tag that overlap are one

**Cause.** Time ranges carried the division of a `LegId`, so the index joined any instance that began before the last message of another node's. A sniffer took any INVITE during a setup for a fork.

**Fix.** A node's records stay with a call in progress until a later call uses that node (`manifest/node_scopes.h`), and tombstones name such nodes. An INVITE without a common transaction joins a setup only
as a fork of the same sender, or as a return with equal numbers after the call has left the cluster. Two different parents exclude both.

**No capture decides the rest.** All have one Call-ID and From tag, equal numbers and different Via branches.

| One call | Two calls | Answer |
|---|---|---|
| A B2BUA forks its caller to two addresses | A device calls one number twice while the first call rings | One call with `may_include_other_call`, so `delete` is refused without its option |
| An outside B2BUA returns the call from another address | Another device with those identifiers calls in | The same |

Splitting these would give gaps to every such fork and return, which are exact today, and far more common than constant identifiers.

**Cost.** A node that has only the media of both calls takes their bindings for those of one, so its packets from the overlap are in neither dump.

**Tests.** `test_split_concurrent_calls.py`, and `CallSurvivesOneThatOverlapsItOnAnotherNode`.
