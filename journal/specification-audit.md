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
0.11.4 and the pcapng draft. The only mismatch was rtpproxy's notify socket, below.
The rest of ng was compared with notes taken from its source. A third pass covered [HEP](#hep) and [RocksDB](#rocksdb).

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

## HEP

Opened in `sipcapture/HEP`: draft-dubovikov-eep-hep-01, which follows revision 38 of the specification, the registry of
protocol types, and the notes on chunks and lengths. The specification's PDF was not opened.

| Rule | Code before | Now |
|---|---|---|
| Header, chunk layout, address and port chunks, skipping unknown and vendor chunks, stream framing | Matches | |
| The payload is a captured packet's, so a TCP segment can hold several messages | **Foreign packet:** the first message's call got all, and the others were not read | All are read. If their calls differ, each gets a gap instead |
| The payload can be RTP (type 4), or exported keys (103), which must not be stored with other data | Stored as signaling of the call in the correlation ID, so scope `signaling` could read them | In no dump |
| A receiver drops a packet with a malformed chunk | Uses the chunks before it | Kept, as for malformed SIP |
| Timestamp chunks | Ignored | Kept, because the sender's clock is not cluster time |
| Compressed payloads; the optional `EEP1` identifier; the proposed 32-bit length | Not read | Not fixed |

## RocksDB

Opened at v7.8.3, which Debian 12 has: `error_handler.cc`, and `Resume`, `FlushMemTable`, `WaitForFlushMemTables` and the start of
`Recover`. For the syncs, I only located the calls. The first four faults were reproduced one after another in
`storage_test.cpp`, three of them with a file size limit.

| Rule | Code before | Now |
|---|---|---|
| A file writer asserts that it is not used after an error, and Debian's build has assertions | **The node aborted** at the next message after a failed write to `LOG` | Errors go to the node's log |
| An I/O error of a flush, compaction or MANIFEST write is fatal unless it is ENOSPC, and `Resume` refuses a fatal error | Assumed that `Resume` clears any I/O error, so the tables stayed read-only | A listener lowers the severity. The failed table or MANIFEST is written to a new file |
| `ClearBGError` leaves `is_db_stopped_` set, so every later `Flush` returns OK without waiting | **The journal was trimmed before its rows were synced**, from the first recovery until a restart | `sync_data` waits until no immutable memtable is left |
| Without `CURRENT`, `create_if_missing` makes an empty database | The first start reported corruption, and **the second deleted the tables**, also on a standalone node | Always reported as corruption |
| A flush syncs the table, the database's directory and the MANIFEST | Matches, but nothing synced that directory's own entry | Synced when it is created. No test |
| Without a WAL, a crash undoes all writes after the last flush | Matches: the journal is trimmed only after a flush | |
| File ingestion | Not used | |

The live test of a full disk had passed with all of these, and the simulation does not use RocksDB.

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
- A `Replaces` tag of 0 does not match a missing tag.
- Hostile TCP still costs up to 16 scans of each byte.
