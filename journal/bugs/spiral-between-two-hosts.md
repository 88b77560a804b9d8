# A spiral between two hosts withheld all media after a re-INVITE

**Found by** the connectors tester, a model. A call passed one anchoring SBC twice from the same host, and a re-INVITE moved all ports.

**Cause.** A message in a dialog selected its negotiation by tag and addresses, which both passes share. The second pass looked like a retransmission.

**Fix.** A known transaction stays with its pass. A new one goes to the first pass, in its direction, that its CSeq has not reached.

**Test.** `test_spiral_between_two_hosts_moves_its_ports`.

**Cost.** 16 bytes for each party of a negotiation.
