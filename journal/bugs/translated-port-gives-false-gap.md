# A NAT that changed only a port gave a false gap, which hid a finding

Found by CI: `test_carrier_network.py` missed one of 28 faults in one run. Release 0.5.0 has the same code.

**Symptom.** A complete dump had an `address_moved` gap on a gateway for the whole call. No finding is made inside a gap, so the audio that the
network dropped before that gateway had none.

**Cause.** The gateway and a relay behind one-to-one NAT sent their first packets at the same moment. The two flows collided in the NAT's connection
table, so it changed the gateway's port from 10014 to 34497 and kept its address. The relay thus had a stream from an endpoint of the gateway
for which the gateway had no record, and the manifest took that as proof that the gateway's address had moved.

**Fix.** A stream is not absent if its owner has the same protocol, SSRC and peer port on another port, for the whole time, with no more lost
packets, and no other end of a hop accounts for that stream. The same holds for a receiver.

**Test.** `TranslatedPortTest.*` and `ShortMoveTest.ReceiverWithTheStreamOnAnotherPortLacksNoStream`.

**Cost.** One pass over a call's stream records for each stream that seems absent. A NAT that changes both ports of a flow between two nodes, and
keeps the address, still gives the gap.
