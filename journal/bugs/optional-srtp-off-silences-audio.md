# optional-srtp-off-silences-audio

Found by the audio tester, a model, as a regression of `optional-srtp-plays-ciphertext`. After a re-INVITE had turned
optional SRTP off, the WAV was silent and digits were missing.

**Cause.** A hop has one `is_encrypted`, and its packets that did not authenticate were dropped.

**Fix.** Each packet that a key authenticates is decrypted. Any other is plain RTP if the latest SDP of its ports
allows that.

**Test.** `PlaysAStreamThatChangesBetweenRtpAndSrtp` in `tests/unit/dump`.

**Cost.** Up to 8 failed authentications for each plain packet of a port whose SDP has a key.
