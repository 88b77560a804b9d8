# RPC transport: gRPC or a plain TLS stream

## Problem

Each RTP packet crosses the cluster network about five times as payload: from the relay and the gateway to their
mirrors, from both to a store node, and once as stripe pieces. That is about 850 bytes per packet, or 280 per
observation. The whole budget is about 1,400 ns per observation, so a transport at 3 ns per byte takes more than half
of it. The roles must also run on a virtual network, which needs a narrow interface in any case.

## Options

`build/transport_benchmark` (`bench/alternatives/grpc_transport`) sends sequential requests over loopback with mutual
TLS, and reports the CPU time of both ends. Ranges are of three runs on a shared, noisy 32-vCPU EPYC virtual machine.

| Design | 200-byte request, µs | 1 MiB request, ns per byte |
|---|---|---|
| gRPC 1.51, callback API | 870-1,100 | 4.8-5.3 |
| gRPC with jemalloc | | 4.8-5.0 |
| Frames over `SSL_read` and `SSL_write`, 128 KiB per system call (`bench/alternatives/openssl_records`) | 92-98 | 2.3-3.0 |
| The same with jemalloc | | 1.6-2.6 |
| OpenSSL handshake, own record layer on intel-ipsec-mb | 112-122 | 1.3-1.7 |
| The same with jemalloc (chosen) | 81-92 | 0.6-0.9 |

Pinned to one CPU, in one run each, a small request cost 117 µs with gRPC and 32 µs with plain frames, and a large one
2.8 and 2.6 ns per byte. So most of gRPC's extra cost here is handing work between threads.

## What was learned

- The guess was that framing overhead separates gRPC from a plain stream, and that the first plain stream would cost about
  1 ns per byte. Its profile was 51% kernel, largely page faults, 34% cipher and 9% `memmove`.
- glibc returns large blocks to the kernel on `free`, so every received megabyte was faulted in again. jemalloc keeps them.
- OpenSSL 3.0 has no VAES code, and `openssl speed` gave 2.2-2.4 GB/s. Debian's intel-ipsec-mb has it. Using it needs our
  own TLS 1.3 record layer, about 100 lines, which also removes two copies at each end. The handshake and certificate
  checks stay in OpenSSL, and the tests run the record layer against OpenSSL as the peer. Kernel TLS would do the same job,
  but the test kernel is built without it.
- Prefetching a record's plaintext made AES-GCM slower: 0.16-0.18 ns per byte against 0.11-0.12 from memory and 0.07 from
  the cache. Copying it into the cache first gave 0.135.
- Half of a small request is the cost of waking an idle virtual CPU. No transport fixes that: send fewer requests.

## Second pass: what a byte and a message still cost

Each row compares concurrent clusters of 12 nodes with 2,000 calls, in ms/s of all nodes together. One ms/s is 1.8 ns per observation,
and differences under 4% are noise. I hoped for a third of the event loop's time, and **got none that can be told from noise**.

| Change | Figure | Without | With | Kept |
|---|---|--:|--:|---|
| CUBIC instead of this machine's BBR, whose pacing I suspected of small segments | Event loop | 323 | 317 | No |
| | Packets/s | 5,405 | 6,647 | |
| Fixed socket buffers of 4 MiB | Event loop | 279 | 272 | No |
| Each node on one CPU, for warm caches and no inter-processor wakeups | Process, CPU-seconds in 30 s | 22.7 | 22.4 | No |
| The program's code on huge pages | Process, CPU-seconds in 30 s | 18.3 | 18.0 | No |
| No huge pages for the heap, two pairs | Process, first 25 s | 726, 641 | 684, 626 | No |
| | Process, next 35 s | 625, 553 | 670, 572 | |
| No netfilter on the local cluster's bridge, which would only improve the benchmark | Event loop | 245 | 236 | No |
| One allocator arena instead of two | Sum of peak memory, MiB | 4,617 | 4,351 | Yes |
| With it, encoding jobs of 40 MiB instead of 64 blocks, and the next row | Compute threads | 98 | 85 | Yes |
| Attachments share buffers of 256 KiB | Frame decoder and `receive_input`, ms per run | 281 | 130 | Yes |
| An edge-triggered wakeup descriptor, which is never read | `read`, ms per run | 50 | 0 | Yes |
| Prefetching an index row before splitting it | `read_varint`, ms per run | 290 | 180 | Yes |
| All kept changes, two pairs | Process, CPU-seconds until the last seal | 47.5, 50.2 | 47.3, 49.5 | |

Cipher variants alternated every 61 records inside the running nodes, which removes the noise. None was kept.

| ns per byte | As it is | Variants | Warm cache |
|---|--:|---|--:|
| Encryption | 0.190 | Prefetching 6 KiB ahead in steps of 1.5 or 4.5 KiB: 0.178, 0.195. Copying first: 0.177 | 0.096 |
| Decryption | 0.130 | In place, then `memcpy`: 0.139. In place, then non-temporal stores: 0.164 | 0.107 |

- The first use of a huge page costs 2.8 to 3.6 ns per byte on this virtual machine, and that of small pages 0.5. The guest returns free
  huge pages to its host, so the host's page fault is probably most of it. That is 4 to 5 s of a run of 50, and none of a long one.
- In a run of 48 CPU-seconds, the event loop takes 18: 6.6 in `send` and `recv`, 2.9 in AES-GCM, 1.4 in page faults, 1.1 in sleeping and
  waking, and 5.7 in user code of which only `memmove` exceeds 0.12.
- A store node without traffic takes 1.0 ms/s. The rest of the fixed cost is the sniffers' 100 ms cycle.
