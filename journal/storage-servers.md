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

`repair_benchmark` lets two nodes with eight directories rebuild 15+2 chunks from each other, over loopback and from the page cache. At a load average of 53 on
32 cores, each rebuilt 44, 56 and 64 MB/s, which is 0.7 to 1.0 GB/s received. Seventeen such nodes restore 200 TB in 51 to 75 hours, so **one node per server misses the goal**.

The event loop had 56% of the CPU samples, over half of them in TLS and copies from sockets, and a ninth in checksums. The checksums now run in a worker, and a rebuild
reads 15 chunks instead of 16. Together they raised the rate per core from 36 to 39 MB/s, in runs at different loads. The rest needs TLS on several threads.

An idle machine gave the same 45 to 53 MB/s, so the load had not been the cause.

### TLS on several threads

| Option | Result |
|---|---|
| Several nodes per server, each with a part of the disks | Works without code, but each operator would have to know it. Not measured |
| A second listener and network for repair | Rejected by reading: another port to configure and open |
| Moving each repair connection to one of six further loops, after its first frame | Chosen. Requests and handlers stay on the node's loop, so no role changes |

The benchmark now has four servers, so that each has six connections. Three alternating runs of e9e5c5ba and 9ff559c7 on an idle machine with 32 vCPUs, each with three rounds:

| Per server | One loop | Six further loops |
|---|--:|--:|
| MB/s rebuilt, last round of each run | 49.8, 48.5, 47.6 | 110.1, 104.5, 109.2 |
| The worst round | 44.3 | 90.0 |
| Cores | 1.5 | 5.7 |
| 200 TB on 17 other servers, calculated | 66 to 74 hours | 30 to 36 hours |

**That still misses 24 hours**, which need 136 MB/s. The four servers then use 23 of the 32 vCPUs and copy 6.5 GB/s several times, and each byte costs 1.7 times the CPU. So the shared machine is probably the limit now.
Separate machines were not measured.

### One server's own rate

The benchmark now has one server with eight light peers, which together rebuild as much from it. The machine then does the work of two servers instead of four, and each rebuild reads from eight connections instead of one.
**This changes the measurement, not the product.** At a load average of 160, the server rebuilt 39 to 41 MB/s per core, where the four servers had rebuilt 27 to 35. So 136 MB/s need about 3.5 cores.

No single cost is left. In a profile of the four servers, encryption and decryption had 17%, reads from the page cache 17%, clearing pages 12%, checksums 7%, copies in sockets 6% and the reconstruction 5%.
The node's allocator options and reads of 1 MiB left the CPU time per byte unchanged. With 256 KiB, and chunks as small, it rose by 40%.

Real disks are a limit too: each of 17 survivors reads 88% of its content, which takes a disk of 20 TB about 20 hours at 250 MB/s.
