# A TLS hop behind topology hiding had no gap

Found by the connectors tester, a model.

**Symptom.** Kamailio has `topoh` or `topos`, rtpengine and no HEP, and one side uses TLS on another port than 5061. That side's
SIP was missing with no gap.

**Cause.** With a masked Call-ID, the relay session is a leg of its own, which did not count as a sign of a second side. And no
session counted for 32 s after the node's start.

**Fix.** An adopted relay session counts. A loss before the incoming INVITE cannot hide the outgoing one. After a loss, an ACK
without an earlier response to the caller reveals the caller's side. With `topos`, a B2BUA whose incoming INVITE was missed sends
the same, and gets the gap too, because it lacks that INVITE.

**Test.** `TopologyHidingTest`.

**Cost.** None measured.
