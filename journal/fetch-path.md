# The fetch path

**Problem.** A 3-minute call is 54,000 observations and 14 MB, and should arrive in 100 ms, or 250 ms across a failure.

**Server.** The source of cpp-httplib 0.11 showed that its accept loop cannot keep the API's limits: a backlog of 5, no bound
on the length or duration of a request, and `select()`, which fails above descriptor 1023 in a process that also runs
RocksDB. It also compresses JSON with Brotli whenever a browser offers it. callcap therefore accepts connections and runs
TLS itself, and uses the library only to parse and write HTTP.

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
