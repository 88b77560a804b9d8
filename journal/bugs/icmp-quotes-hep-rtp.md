# icmp-quotes-hep-rtp

- Found by the connectors tester, a model, on release 0.3.0.
- Trigger: HEP goes over IPv6 to a collector that is down. An ICMPv6 error quotes a HEP copy of another call's RTP, which has the
  size of one of this call's HEP packets of the last 4 s.
- Effect: call a: 1 foreign packets.
- Cause: `PacketHistory` in src/signaling/packet_history.cpp identifies a quoted packet by endpoints, size and IP ID, which IPv6
  lacks, and holds only packets that have a call. `find_quoted_owner` does not read the quoted HEP.
- Fix: A quote must also match the first 64 or 448 payload bytes, if it has them.
- Test: `tests/data/split-cases/icmp-quotes-hep-rtp`.
- Cost: no change to stored calls or to the protocol. Speed and memory were not measured.
