# Who knows that a holder is complete

## Problem

`maintenance start` must count only chunks that exist. The catalog names holders, but a holder may have come back with an empty disk. The auditors found
that out, each for its range and in memory, and the assessment took the absence of a complaint for a confirmation. A complaint disappeared when its
auditor stopped, which in a rolling reinstall happens to every auditor. A random test of concurrent reinstalls made calls unreadable with 6 of 6 seeds.

## Options

The figures are estimates for 400 nodes with 1.2 million segments of 120 chunks, of which each node has 360,000. Only the last option was built.

| Option | Cost or flaw |
|---|---|
| The assessment asks the holders for every chunk of the node's segments | Exact, but 43 million queries per request |
| Refuse until each range has an auditor that has finished an audit | Up to 200 s of refusals after each stop. It is also unsound: a request for an audit can be lost, and statuses are not collected at one instant |
| A restarted holder scans the catalog | 1.2 GB per restart, at the moment at which the cluster recovers |
| A restarted holder asks each auditor for the chunks that it must have | 400 requests and 7 MB per restart |

## Choice

The last. The result is in the holder's memory, so the event that can lose chunks, a restart, also resets it to "unconfirmed". So does the replacement
of a disk, and a damaged chunk. The auditor answers from its cached entries, with those that were announced or repaired since its last audit. For an
auditor that is down or of release 0.5.0, the holder scans that range of the catalog, at 2,000 entries per second, unless most auditors are down.
A range with a missing chunk is asked for again until repair has rebuilt the chunk or moved it.

A chunk of an open segment counts only while it accepts appends, because the catalog does not have its size yet. Otherwise the holder waits for the
segment's recovery.

Measured in the simulator with 24 nodes and 14,000 segments, a restart transfers about 20 bytes more per chunk of the node, which is a quarter more than its audits.

## What went wrong

A new RPC method makes a node of release 0.5.0 answer `Unavailable`, so the caller would have suspected each node that was not upgraded. The query is
therefore a field of `repair.announce_segment`, which such a node ignores.

## Limits

An auditor's cache can lack a change that another auditor made during a partition, until its next periodic audit. The auditors' own lists of incomplete
holders remain as a second source for that case, and for a restored catalog.
