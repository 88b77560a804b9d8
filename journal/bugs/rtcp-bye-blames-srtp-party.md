# RTCP at the hangup gave a healthy SRTP call `one_way_audio`

**Found by** the clients tester, a model. It is a variant of `relay-rtcp-blames-srtp-party`.

**Cause.** A relay's own reports counted as copies of the party's if their last packets were within 150 ms. Both send an RTCP BYE
at the hangup.

**Fix.** They are copies only if the first one follows the party's first by under 20 ms, on the relay's clock.

**Test.** `ReadsTheReportsOfAnSrtpReceiverWhereTheRelayHasDecryptedThem` in `tests/unit/findings`.

**Cost.** If the relay drops or delays the party's first report, its reports are no evidence.
