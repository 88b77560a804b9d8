# fragment-id-reused-after-loss

- Found by the connectors tester, a model, on release 0.3.0.
- Trigger: The first IP fragment of an INVITE is lost. 0.1 s later, the INVITE of another call between the same hosts has the same
  IP ID, as from a sender with a constant ID.
- Effect: call b: 1 foreign packets, 131 of 136 packets missing without a gap.
- Cause: `IpReassembler::assemble_datagram` in src/protocol/ip_reassembler.cpp prefers the oldest fragment of an offset, and
  completes a datagram as soon as it can. The old fragment, with the other call's SDP, enters the new datagram. The UDP checksum
  of the result is not checked.
- Fix: A fragment that contradicts a held one flushes the group. Without a valid checksum, older fragments are not joined.
- Test: `tests/data/split-cases/fragment-id-reused-after-loss`.
- Cost: no change to stored calls or to the protocol. Speed and memory were not measured.
