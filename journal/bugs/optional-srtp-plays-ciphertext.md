# optional-srtp-plays-ciphertext

Found by the connectors tester, a model. With `RTP/AVP` and `a=crypto`, the WAV had the ciphertext as noise, and no
digit was listed.

**Cause.** Only a `SAVP` profile counted as SRTP.

**Fix.** A section is also encrypted if both its offer and its answer have `a=crypto` (RFC 8643).

**Test.** `test_optional_srtp_is_encrypted_if_the_answer_has_a_key`.

**Cost.** None. Calls that release 0.3.0 captured are unchanged, as is `RTP/AVP` with keys from DTLS or ZRTP.
