# Several disks per node

## Problem

A node had one data directory, one scrub at 32 MiB/s and one rebuild at 32 MiB/s. A server of 200 TB needed RAID, 69 days per scrub, and
an estimated 65 days to be restored.

## Options

| Question | Options | Choice |
|---|---|---|
| Who knows a chunk's disk | The catalog; only its node | The node. A segment has one chunk per machine anyway, so naming disks would add no tolerance, and each replacement would change the cluster state |
| Inventory | One per disk; one per node | One per node, so digests, expiry and orphans need no change. A disk that returns can bring a second file of a chunk, and the longer one stays |
| Detecting a replacement | Device numbers; a label with a random ID | The label. It also refuses another node's disk, and a second mount of one disk, whose files would look like duplicates of themselves |
| Locking a store directory | As the data directory; none | None, because the descriptor would prevent `umount` |
| Yielding to capture | A lower fixed rate; waiting for pending writes | Waiting, for at most 0.5 s per step. A node with a sniffer also keeps 32 MiB/s in all |

## Rate

With `n` servers and `k` data chunks, each survivor receives `k / (n - 1)` of the lost bytes, and sends as many. That is nearly the whole lost server,
whatever the width, until `n` exceeds 20. So 200 TB in 24 hours need about 2 GB/s each way on every server.

@@RATE@@
