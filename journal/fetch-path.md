# The fetch path

**Problem.** A 3-minute call is 54,000 observations and 14 MB, and should arrive in 100 ms, or 250 ms across a failure.

**Server.** The source of cpp-httplib 0.11 showed that its accept loop cannot keep the API's limits: a backlog of 5, no bound
on the length or duration of a request, and `select()`, which fails above descriptor 1023 in a process that also runs
RocksDB. It also compresses JSON with Brotli whenever a browser offers it. callcap therefore accepts connections and runs
TLS itself. [Boost.Beast later replaced the library](api-connections.md).

**Failover.** A paused node accepts connections and never answers, so a sequential retry needs a timeout that is either slow
or gives up on healthy nodes. The client instead starts the next node after 100 ms without progress and keeps both. One
revision has the same bytes everywhere, so whichever attempt is ahead supplies the output, also in the middle of a pipe. The
cost is duplicate work when every node is slow, which the limit of 64 downloads per node bounds.

**Measured** on a local cluster, on 32 shared cores with a load average of 45 to 60:

| Case | Result |
|---|---|
| 3-minute call with curl, new connection each time, 100 fetches | p50 75 ms, p99 115 ms, best 52 ms |
| The same with `callcap fetch`, 60 fetches | p50 120 ms, of which 31 ms is process start |
| `callcap fetch` with one of three index nodes paused, 40 fetches | p50 149 ms, worst 252 ms |
| One-hour call (281 MB), real codec, server and client, blocks in memory | 1.04 s; the server's peak memory grew by 18 MB |

| Server CPU per 3-minute fetch | Connection thread | Block decoding | Event loop |
|---|--:|--:|--:|
| One write per 16 KiB TLS record | 48 ms | 40 ms | 17 ms |
| One write per 256 KiB | 39 ms | 31 ms | 12 ms |

The two columns that the change cannot affect fell as much as the first, so this does not show a gain from buffering, only
that the load varied. It stays because it removes 15 of 16 writes. Encryption was 27% of the connection thread, so
TLS 1.3 now uses AES-128 instead of AES-256; that change was not measured.

## Second pass

Each command ran 40 times against one node of a sealed 12-node cluster, with the old and then the new binary on both ends. There
were two rounds, on 20 cores with a load average of 40 to 50, so all times are inflated. 200 responses of four kinds had the
same bytes from both builds.

| Median, ms | Before | After | Client CPU before; after | API node CPU before; after |
|---|--:|--:|--:|--:|
| `fetch`, 3 minutes | 122, 113 | 90, 82 | 47, 47; 36, 44 | 75, 81; 60, 73 |
| `fetch`, median call | 53, 46 | 49, 45 | 29, 29; 25, 29 | 14, 15; 12, 16 |
| `show`, 3 minutes | 136, 120 | 62, 69 | 50, 49; 27, 31 | 62, 63; 16, 22 |
| `search` | 92, 89 | 66, 65 | 33, 35; 26, 30 | 27, 29; 23, 29 |
| `status` | 60, 65 | 44, 41 | 29, 34; 25, 29 | 11, 12; 8, 9 |
| `--version` | 14, 18 | 12, 17 | 13, 14; 11, 15 | |

| Change | Its own gain |
|---|---|
| Reuse the connection of the health probe. `status` and `search` made two handshakes, and `show` four | All of the gain of `status` and `search` |
| Read only the slices with signaling for a ladder | 30 ms of worker time became 4 to 6 ms |
| Write chunks without httplib's copies, and the [faster merge](causal-merge.md) | The connection thread went from 37 and 41 ms to 25 and 33 ms. The merge is about 4 ms of that |
| Let OpenSSL read ahead in the client | Not separable from the noise |
| No huge pages for short commands, and no exit handlers | 14.0 to 13.3 ms of CPU in 200 alternating runs |
| Pass up to 8 decoded slices per trip through the event loop | Not separable from the noise |

**Not kept.**

- More static libraries. Start-up fell from 13.3 to 12.4 ms, but libbpf and libelf would miss the system's updates. An empty
  program linked with httplib and OpenSSL takes 7.4 ms. Packed relocations from this version of mold do not load.
- Counting the TLS handshake as progress, to hedge less in overload. Duplicate fetches were 14 to 35% without it and 3 to 28%
  with it, and followed the machine's load more than the change.
- Choosing the key exchange in code. The test machine's OpenSSL configuration prefers P-384, which takes a tenth of the client's
  CPU time. That is the administrator's choice, so callcap follows it.

Nagle's algorithm was a wrong guess: both ends already set `TCP_NODELAY`.

One run of `python3 -m bench.system.latency --calls 1000` on 12 reserved cores, with the faster block decoder, gave a p99 of 71 ms.
It was 80 ms with a store node paused, 160 ms with an index node paused, 80 ms with that node killed, and 477 ms without pauses
between fetches, at 240 per second. The longest call alone took a median of 54 ms.

On 20 shared cores at a load average of 67 to 83, p99 was 123 ms, and 236 to 335 ms across failures. At
92 to 104 it was 426 ms, and 330 to 373 ms. A side-by-side run of both builds at a load average of 300 gave 0.9 to 4.6 s for the new and 1.2 to 2.9 s for the old, which
shows only the load. In one more run, a call still answered "in progress" 57 s after its scheduled end. Its cause is unknown.

## Slow fetches while an index node is paused

One run had a p99 of 1.8 s. A fetch sends nothing before its audit entry is synced on two replicas, so with one of three paused
it waits for the slower remaining disk. Reproduced with 50 clients, and `dd` writing 1.2 GB to the disk that all nodes share:

| p99, ms | Idle disk | Beside `dd` |
|---|--:|--:|
| All nodes up | 288 | 517 |
| One index node paused | 346 | 685 |

The slowest start spent 496 of its 509 ms on the audit entry. The original run has no such record, so this is its likely cause.
The wait stays, because packets could otherwise leave without a durable audit entry.

The fetches of over 6 s on 400 machines were timed by the checker, whose own client does not hedge: it waits 4 s for a read
from a destroyed API node, and 2 s for a connection. On the API node, connection setup is part of each parallel read, and the
25 ms hedge covers it.

## Long calls on hard disks

A one-hour call has 720 blocks, and a block spans many chunks when its stripe holds few calls. Simulated with 12 nodes, 48 KB blocks,
and disks that serve one read at a time in 8 ms, whatever its size. The reads include hedges, and the times exclude CPU. The first
row is the current code with the earlier limits.

| Calls per stripe; position of the block | 1 | 4; random | 24; random | 24; fixed |
|---|--:|--:|--:|--:|
| 40 slices ahead, one read per extent | 11.1 s, 14,870 | 7.2 s, 9,850 | 5.1 s, 7,074 | 5.1 s, 6,870 |
| 256 slices ahead in bursts, nearby ranges merged | 0.16 s, 330 | 2.2 s, 3,545 | 1.9 s, 2,997 | 3.6 s, 4,720 |
| Also a hedge counts until its own reads finish (chosen) | 0.16 s, 320 | 1.3 s, 1,715 | 1.2 s, 1,567 | 3.4 s, 4,470 |

The limit of 16 hedges had not bounded their cost: a slot was freed when the original read won, while the reconstruction was
still queued on ten disks. Only compressed blocks are held that far ahead. Decoding stays within 16 slices.

**Many calls.** `search --output-directory` fetched one call at a time, so each call's lookup and audit sync added up. With eight
connections, 500 calls take 2.1 s instead of 7.7 s (medians of five alternating runs at a load average of 82).
