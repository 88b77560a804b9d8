# srtcp-one-way-audio-missed

Found by the connectors tester, a model. An SRTP caller that stopped receiving audio got no finding.

**Cause.** Only the last hop's RTCP was read, and it was encrypted.

**Fix.** The reports are read on the relay's other side, if that is unencrypted.

**Test.** `ReadsTheReportsOfAnSrtpReceiverWhereTheRelayHasDecryptedThem` in `tests/unit/findings`.

**Cost.** None. SRTCP on both sides remains unread.
