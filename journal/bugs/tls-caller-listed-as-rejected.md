# An answered call over TLS without HEP was listed as rejected

**Symptom.** A proxy's first attempt failed in plain text and the next used TLS. The call had that failure as its status, and its BYE was in no gap. A call with TLS on every hop had gaps of 52 hours.

**Fix.** If the caller's side is encrypted, the relay session bounds the call, and a failure is its status only if no attempt over TLS can have followed.

**Test.** `test_split_tls_without_hep.py`.

**Cost.** Without a relay, nothing shows the end, so the gap can last 4 hours.
