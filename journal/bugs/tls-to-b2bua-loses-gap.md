# A proxy's HEP removed the gap of a B2BUA's unlinked leg

Found by the engine tester, a model.

**Symptom.** A proxy with HEP routes over TLS to a B2BUA without it. The B2BUA's plain leg was a separate call with no gap.

**Cause.** The fix of other-calls-tls-gives-false-gap ignored all records between them, although the B2BUA's node cannot link what
only the proxy reads.

**Fix.** It ignores only sent records, and only while the proxy reports no INVITE from it.

**Test.** `B2buaWhoseTlsLegOnlyAnotherNodeReadsHasAGap`.

**Cost.** A call that a gateway originates within 2 s of any received TLS record has the gap again.
