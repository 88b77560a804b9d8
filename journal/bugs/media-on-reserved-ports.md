# Media on the port of another protocol was taken for that protocol

**Found by** the connectors tester, a model: UDPTL from port 2944 lost 2 packets without a gap. The fixer, a model, found the same on port 2152, and the
tester's script showed a false gap for DTLS from port 5349.

**Cause.** A port and one or two bytes identified H.248 and GTP-U, and those bytes are the sequence number of UDPTL. Any DTLS data on port 5349 counted as TURN.

**Fix.** Binary H.248 needs a sequence that fills the datagram and has a valid first element. GTP-U needs a length that fits. DTLS between the two
addresses of a binding is not reported as TURN. The checks for VXLAN, Geneve, TZSP and ESP already cover bytes that media cannot have in practice.

**Test.** `FrameTest.UdptlOnAReservedPortStaysMediaWithAnySequenceNumber` and `test_dtls_of_a_party_on_the_turn_port_gives_no_gap`.

**Cost.** None known.
