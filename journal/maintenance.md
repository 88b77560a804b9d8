# Maintenance and status in a fleet

## Problem

The restart procedure was "wait until the cluster is healthy". With 2% of 400 nodes down that never ends, and it said nothing to two
operators at once. A reboot of over five minutes also started a repair. `status` waited a second for every dead node, printed a row per node before
its problems, and only index nodes exported the alerts of others.

## Where the reservation lives

| Option | Verdict |
|---|---|
| A flag in each node's registration | Rejected on paper. Two compare-and-swaps on different keys both succeed, and the node rewrites its own entry |
| Catalog entries | Rejected on paper. The catalog has no compare-and-swap, and placement needs the state in the view, without a request |
| One etcd key with all windows | Chosen. Its revision orders all decisions |

A writer that loses the race assesses again only if the schedule has a node on which its assessment relied. So the `end` of other nodes does
not starve it. `status --safe-to-stop` reserves nothing: a query that did would let any reader block a rollout, and would give "yes, no, no" for three index nodes
of a healthy cluster.

The first live test stopped a node at once after `start`, and another API node raised `node_down`, because its view followed etcd 0.2 s later. In a burst
that lag reaches 10 s. `start` now returns only once the other API nodes report the new epoch.

## Segments

The first idea was to count unavailable failure domains against the parity. With eight nodes down in eight domains that refuses everything, although
repair has long moved their chunks. Only the catalog knows.

| Option | Cost per question at 400 nodes and 1.7 M segments, estimated |
|---|---|
| The API node scans the catalog | Over 1 GB through one node |
| Auditors answer from their last audit | Small, but minutes old, and the share of a stopped auditor is unchecked |
| Each index node scans its own replica | No catalog bytes on the network, and about 170,000 rows on each of 30 index nodes |

The last was built. A substring search skips the rows without the node before they are parsed. It was not measured at that size. The catalog does not
show an empty or damaged disk, so store nodes report such holders in their status, and those count as stopped.

A node that does not answer is assessed like any other. "It is down already, so yes" would be wrong for a node that is only slow.

## Status

In the simulator, with 1,000 nodes of which 20 have no power, a report no longer waits for the 1 s silence timeout. It takes under 0.1 s once those nodes
are suspected. Requests within 3 s share one report, and ten scraped API nodes cause one round of 980 requests, because they copy the text of one index node.
The text has under 45 lines in place of over 1,100. Coverage is still read for every report.
