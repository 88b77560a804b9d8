# Audit against specifications and real equipment

**Problem.** The product and its traffic generator were written from the same assumptions, so passing the checker says
little about traffic that neither expects. A model that wrote neither looked for such traffic.

**Method.** Read the code, write a test for each suspected fault, see it fail on the unchanged product, and then fix
it. The rows marked † got their test together with the fix. Hostile input went only to files, unit tests and a veth pair.

## What was opened

| Source | Parts | Result |
|---|---|---|
| RFC 3261, 3262, 3264, 3311, 3515, 3891, 5626, 6026, 7118, 7989, 4566 | Excerpts on framing, encodings, offer/answer, port changes, `sipfrag`, keep-alives and the grammars | Faults below |
| RFC 3550, 6263, 3435, 4302, 7348, 1812 | Report blocks, keep-alives, piggybacking, header formats, rate limits | AH and VXLAN below |
| RFC 8446 | Nonces, key update, the AES-GCM limit | Matches |
| Linux `ringbuf.c`, `inetpeer.c` | Excerpts on reservation order and the ICMP token bucket | The ring reader matches |
| rtpengine's ng manual; pcapng statistics, from two Rust readers' manuals | `force-relay`; drop counters | Drops below |

A second pass opened parts of rtpproxy's source, Kamailio's HEP sender, etcd's API, RocksDB's flush, tcx, cpp-httplib
0.11.4 and the pcapng draft. The only mismatch was rtpproxy's notify socket, below. The HEP specification and RocksDB's
MANIFEST sync and `Resume` were not opened. The rest of ng was compared with notes taken from its source.

## Faults fixed

| Kind | Trigger | Before |
|---|---|---|
| Foreign packet | A caller's SDP names the relay port of a call behind a NAT | It got 250 of that call's packets |
| Foreign packet | T.38 after BYE, and the next call takes both ports within 200 ms | Went to the next call |
| Foreign packet | An unknown sender starts up to 3 s before the answer | `only_stream` was decided before the true stream began, and again after it expired |
| Stall | 15 KB of TCP that resembles WebSocket headers, then 200 single bytes | 6.8 s of CPU; now 0.03 s. Three other patterns took 0.9 to 2.6 s |
| Stall | 500,000 legs with equal numbers, as in a flood or a load test | Quadratic expiry: 71 s of CPU to fill and empty the table; now 7.8 s |
| Silent loss | The callee ends a call after 4 hours | The proxy had forgotten the leg. Media nodes now refresh it hourly |
| Silent loss | An endpoint's node first starts during a call | The gap covered 2 s |
| Silent loss | Failover from UDP to TLS | No `encrypted` gap |
| Silent loss | Compressed SDP, a host name in `c=`, or a public address that is not configured | No media and no gap |
| Silent loss † | 2 MiB of HEP without SIP on one TCP connection | The hook stopped copying it |
| Silent loss | VXLAN with group policy; IPv4 AH | The hook copied what the decoder ignored |
| Silent loss † | A pcapng file records drops (627 in one public capture) | Ignored; now a warning |
| Wrong answer | A reordered TCP segment starts at the `sipfrag` body of a NOTIFY | The next message was read as a response |
| Silent loss † | An unconfigured public address is in a response's SDP and its Contact or Record-Route | No `unknown_address` gap |
| Silent loss † | A rejection has a TLS Contact; a relay's controller has no visible second side | No `encrypted` gap |
| Wrong answer † | An rtpproxy `U` command has a notify socket and no To tag | The socket was read as the To tag |
| Wrong finding | A B2BUA plays a menu before it dials | `one_way_audio` |
| Needless gaps | 257 fragments or 2,049 held segments from one sender | A gap in every call of the node; now only in that sender's |
| Needless gaps † | A database connection quotes SIP after a burst | A signaling loss on the node |
| Needless gaps | Over 6,144 clients send keep-alives; a 302 to `sips:` | Gaps in complete calls |

These passed unchanged and are now tests: unlinked B2BUAs that keep or rewrite RTP headers, a relay that alternates
between its own audio and forwarding, RFC 6263 keep-alives, TCP keep-alive probes, equal addresses on two VLANs, five
calls on one port, and the limits of the leg and connection tables. `test_public_interface.py` checks all six states.

## Review of the checker

The counts are for `callcap split` on 4,478 calls (random mixes 3000 to 3023).

| Concession | Hid a fault? | Evidence | Now |
|---|---|---|---|
| ICMP errors raised from one in 4 s to one per second | **Yes** | At the original rate, 237 of 367 `icmp_unreachable` faults and their one-way audio were missed | Rate restored. Streams record error times: 367 found, none false |
| Benign loss lowered from 1% to 0.3% | No | At 1%, 16 findings were scored false, but those flows had really lost 2% and 5 packets | 1% restored, labelled from the packets lost |
| More stale senders and wrong latches | No | The test ignored violations, but 5,159 such calls had none | It asserts that too |
| Faults that only an uncaptured gateway sees are not generated | No | No captured packet differs. The same rule removes a missing BYE with direct media, which is sealed only after 4 hours | Kept |
| Any loss is excused once an outage took one message | Partly | Without it, 120 simulations had no silent loss. Denser ones had stale packets that a dead relay forwarded to another call's gateway | Only that case is excused. No node can know that gateway |
| `not_found` is excused if the first INVITE fell in an outage | Not shown | It required neither a listed outage nor that other nodes missed the call | Both required. The simulation requires only the second |
| `ambiguous` gaps, and `end_of_input` without BYE, are never needless | No | They still count towards the 0.1% gap share | Kept |

## Not fixed

- Without HEP, a B2BUA's TLS leg with no header or relay evidence, and a TLS rejection without a TLS Contact, are missing
  without a gap.
- An unconfigured public address that appears only in SDP looks like media outside the cluster.
- The callee's BYE after 4 hours without signaling or captured media starts a second call with the same Call-ID.
- Only the first port of `m=video 49170/2` is bound. A `Replaces` tag of 0 does not match a missing tag.
- Hostile TCP still costs up to 16 scans of each byte.
