# RTP keep-alives were withheld because of Ethernet padding

**Found by** the history tester, a model. All 16 keep-alives of a call were in an `ambiguous` gap. The fix of silent-stale-sender caused this.

**Cause.** The payload size was estimated from the frame size, which includes padding, VLAN tags and tunnel headers.

**Fix.** A stream records whether any RTP payload had over 4 bytes.

**Test.** The split case `padded-keepalives`.

**Cost.** One comparison per RTP packet.
