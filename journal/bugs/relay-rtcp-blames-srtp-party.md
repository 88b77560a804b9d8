# relay-rtcp-blames-srtp-party

Found by the audio tester, a model, as a regression of `srtcp-one-way-audio-missed`. A relay's own sender reports gave
`one_way_audio` for an SRTP party that sent no RTCP.

**Cause.** All RTCP on the relay's plaintext side counted as the party's.

**Fix.** It counts only if it starts or ends together with the party's SRTCP.

**Test.** `ReadsTheReportsOfAnSrtpReceiverWhereTheRelayHasDecryptedThem` in `tests/unit/findings`.

**Cost.** None.
