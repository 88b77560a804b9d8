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
