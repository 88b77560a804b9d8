# Connections to the API

## Problem

Each connection had a thread, and a node closed every connection beyond 512. With 3,000 idle TCP connections, a node had 560 threads
and 300 MB more memory, and `callcap status` failed. The server also set private members of cpp-httplib, and the client overrode a private method.

## Options

| Option | Result |
|---|---|
| A higher limit, or a limit for each address | Not built. Idle connections would still cost 0.6 MB each, and users behind one proxy would share the limit |
| Boost.Asio with Beast's asynchronous streams | Not built. It is a second event loop, and its TLS stream sends each record by itself, which the [fetch path](fetch-path.md) avoids |
| The node's event loop class and OpenSSL, with Beast as the parser and serializer only | Chosen. The same 3,000 connections add no thread and 11 MB, and `callcap status` takes 46 ms |

The provisional dump of a 10-minute call took 274 to 300 ms, and 293 to 382 ms before, in four alternating runs at a load average of 94.

## Design

- A client that requests the page and never reads would hold a thread in a blocking write. The loop therefore sends every
  response that needed no valid token. Downloads still block their thread, because their writers are synchronous.
- Evicting the oldest connection would let a fast sender evict a user's connection during its handshake. Eviction first selects the client
  with the most connections.
- All TLS handshakes run on the loop's thread, so they cannot take more than one core from capture.

## Remaining limit

Checking a wrong token holds a handler thread for one index lookup. While the index does not answer, 512 such requests at a time delay all others.

## A queue for downloads

With 200 parallel clients, half got 503 at the limit of 64 downloads. A download now waits in arrival order, and one that waits for shared memory delays only the others that need some. The queue holds 320,
because each entry occupies one of 512 handler threads. A client retries only a 503 with `Callcap-Busy`, so that an outage is still reported at once.
