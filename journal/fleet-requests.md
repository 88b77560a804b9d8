# Requests and control bytes per node, from 100 to 1,000 nodes

## The problem

The target is that, at equal load per node, a node of 1,000 sends at most 1.5 times the requests and control bytes of a node of 100.
`scale_simulation` counts both by method. All figures are single runs with 150 calls per sniffer, one site, and a tenth of the nodes as store nodes.

| Before; requests per node and second | 50 | 100 | 400 |
|---|--:|--:|--:|
| Peer updates | 38.3 | 46.3 | 58.1 |
| Queries for ranks and encoders | 4.5 | 8.8 | 25.7 |
| Fragments | 0.8 | 1.7 | 6.9 |
| Total | 55.4 | 69.3 | 105.6 |
| Control kB | 80 | 92 | 123 |

So the target was missed already at 400 nodes. Clock probes, mirror writes and periodic watermarks, which were the suspects, add no requests.

## Changes

| Change | Gain by itself |
|---|---|
| A node reuses a peer's ranks while its own streams of those calls are unchanged, and bundles its queries for encoders | 8.8 to 3.8 queries/s at 100 nodes; 5.1 at 300, where 400 had 25.7. A stale answer costs a request for a fragment: 0.27/s at 1,000 nodes |
| Bundles are compressed. Index writes are three quarters of the bytes, a hub doubled them, and a sender's bundle has each three times | 14.0 to 4.6 kB/s of bundles at 100 nodes |
| [Questions go through the directory](directory.md) | With an outside parent in 10% of the calls and 50 calls per sniffer: 41.9 to 34.7 peer updates/s at 100 nodes, and 52.9 to 38.3 at 200, for 0.6 and 0.7 lookups/s |
| Probes of a node that is down, and retries of updates that it does not await, slow down with the cluster's size | With 2% down, probes were 0.63/s at 100 nodes and 1.24 at 200, so 6 at 1,000. Now 1.8 there (calculated) |
| Without etcd, a node offers its state to 8 nodes per second | 167 to 8 requests/s at 1,000 nodes (calculated) |

| After | 100 | 1,000 |
|---|--:|--:|
| Peer updates | 46.1 | 53.0 |
| Fragments and appends | 1.9 | 17.9 |
| Bundles | 2.0 | 6.8 |
| Queries for ranks and encoders | 3.8 | 6.1 |
| Total | 64.3 | 95.1 (**1.48 times**) |
| Control kB | 78.1 | 72.7 (**0.93 times**) |

The command was `scale_simulation 100 1000 --seconds 5`. It took 21 CPU-minutes and 49 GB.

## What this does not show

- The margin is small, and the window is 15 to 20 s after the first call. Calls then arrive at the full rate, but only about a third of the final
  number is in progress, and no call is sealed yet. The sealers' reads, audits and nodes that are down are not in the figure.
- Fragments are now most of the growth: each sniffer writes to each of the 100 store nodes in each slice. Three sites divide that by three.
- The five clock references each answer a fifth of all probes, about 100 a second.
- Addresses, RTP without a binding and TURN data are still announced to all sniffers, at a fixed rate per node.

## Rejected

- **Bundle the queries for ranks too.** A bundle is answered as a whole, and the answer to a query for encoders waits for the ranks, so both would
  wait for the bundle's timeout of 1 s.
- **Send large index writes directly.** That also halves their bytes, but adds about 14 requests/s (calculated).
