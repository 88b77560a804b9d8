# Traffic that the decoder does not know

## Problem

Release 0.3.0 skipped every frame that it could not decode, and every medium that was not UDP between two SDP addresses.
Ten labelled inputs showed it: four gave no dump, and six lacked from 1 to 390 packets without a gap. A live call over an
IPsec policy had 3 of 505 packets and no gap. Adding ten decoders would have left the eleventh protocol just as silent.

## Unknown headers

| Option | Result |
|---|---|
| A decoder for each protocol | Kept for Geneve, TZSP, NFLOG and VN-Tag, because the hook must choose a ring by the inner packet |
| Search an unknown header for an IP packet | Chosen for the rest. It decodes L2TPv3, MPLS pseudowires, PBB, Cisco HDLC and VXLAN on any port without code for them |

The search needs a valid IPv4 checksum, or an exact IPv6 length with a usual protocol and prefixes, and the packet must fill
the frame. A frame with two IP packets could hold two calls, so it is not entered. 100,000 random payloads in `frame_test.cpp`
give no false match. The search is not in the hook: its deepest call chain already uses all 512 bytes of stack that Linux 6.1
allows, and one more local variable in the entry function made that kernel refuse the program. These tunnels therefore share the
unmatched ring, and its overflow counts as a signaling loss for an hour after such a packet.

## Encrypted tunnels

| Option | Result |
|---|---|
| A gap in every call of the node | Never wrong, but a management VPN, or capturing both `eth0` and `wg0`, puts a gap in every call |
| A gap in calls whose hosts are the tunnel's ends | Misses tunnel mode, where the outer addresses are gateways', and any hop that is wholly hidden |
| Decide in the engine, every few seconds | A ringing call on a gateway has one hop and no media yet, like a call that was forwarded into the tunnel |
| The node reports the tunnel once per leg, and the manifest decides | Chosen. The manifest knows the whole call, so it asks only whether a hop or direction is missing on that node |

The first three were rejected by argument and not built. `test_split_tunnels.py` encrypts each hop of a recording, in each
direction, with ESP, WireGuard and MACsec: all 36 variants have every hidden packet in a gap. With an unrelated tunnel on every
node, no call has a gap.

## Media over TCP

A per-call filter takes effect up to 0.5 s after the SDP, and the hook does not copy unmatched TCP, so it would lose the first
segments of every connection. Its hashed table would also copy bulk connections that collide with an entry. The hook therefore
recognizes media by content. MRCP and MSRP servers use one port for all calls, and clients share connections, so addresses cannot
identify a call. Their messages are assigned by channel, through the reassembly that SIP uses.

For TURN, rewriting a stream's addresses to the relayed address and the peer would need a table of channels, and the stream would
seem to come directly from another node. A second binding, between client and server, needed neither, but it gave a call every packet of an
allocation that several calls use. It was replaced by a gap; see bugs/turn-foreign-media.md.

## Losses in capture files

A corrupt pcap record often has a plausible size and a timestamp decades ahead, which moved the start of the loss beyond every
call. Headers are now validated, and the packet before an invalid one is dropped too, because its tail can be another call's bytes.

pcapng statistics normally come last, after most dumps are written. Holding every call until then makes memory grow with the input,
and reading every file twice slows the usual case. `split` repeats its pass only if a loss turns out to precede a written call. A pipe
cannot be read again, so that gives an error.

## What remains without a gap

In each row, the two executions give equal captures. A gap for the second would also be a gap in the first, which is the usual one.

| Exception | Execution without a loss | Execution with a loss |
|---|---|---|
| A further attempt or stream in an encrypted tunnel | A proxy routes a call in plain text, while its tunnel carries three management packets | The three packets, of equal size, are a failed INVITE transaction of that call |
| Frames that bypass tc: XDP, `PACKET_QDISC_BYPASS` | A peer does not retransmit its INVITE | It does, and an XDP program drops the copy |
| A program that precedes the hook only between two verifications | No packet arrives for 0.5 s | A tcx program is attached, consumes a packet and is detached in that time |
| A further request over TLS, in a call that is complete in plain text | A TLS connection carries a registration | It carries a request of the call, of equal size |
| A pcap file from which whole records were removed, or whose writer dropped packets | The network lost the packets | The capture lost them |
