# Three packets to a music server gave `one_way_audio`

**Found by** the clients tester, a model. It is a variant of `music-server-false-one-way`.

**Cause.** Any packet to the server made it a party.

**Fix.** A stream of up to 5 packets, as sent to open a NAT, does not count.

**Test.** `MusicServerCanGetAFewPacketsThatOpenItsPath` in `tests/unit/findings`.

**Cost.** None.
